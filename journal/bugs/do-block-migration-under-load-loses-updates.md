# A migration in a DO block omitted unrelated reads under load

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** One autocommit DO block that added a constraint beside ordinary writers erased several acknowledged deposits.

**Cause.** `MemberScans` kept the read indexes of an attempt that was undone to move to a worker. In the next attempt they denoted
other reads. A validation that an exception handler had undone stayed exempt too.

**Fix.** Every rollback of writes removes the scans since. `MemberScans` and `FilteredScans` verify the keys of the reads that
they note. At COMMIT, `ReadSetCheck` aborts the transaction if a recorded read is neither in the message nor of a table that a
predicate or an index build covers.

**Failed attempts.** None.

**Cost.** A commit sorts and searches its reads once more.

**Test.** `ReadSetCheckTest`.
