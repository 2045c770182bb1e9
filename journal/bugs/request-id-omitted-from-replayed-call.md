# A call that wrote only in replay committed without its request id

Status: fixed

Found by the independent test of clients at 13a8d40.

**Symptom.** A sale resolved as `aborted`.

**Cause.** A lock holder without writes went through the order without its id, and replay wrote.

**Fix.** The statement now restarts at its origin. A commit that leaves an id unused is sent without invocations.

**Failed attempts.** None.

**Cost.** Such a call gets 40001 if only rows that it read before the lock have changed.

**Test.** `LockVisibilityTest`.
