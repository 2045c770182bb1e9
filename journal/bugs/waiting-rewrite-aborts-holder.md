# While a rewrite waited for one partition, it aborted the writes of the others

Status: fixed

Found by an independent test of the fixes at df506713. No release had the bug.

Symptom: updates of a free partition got 40001 for the whole wait, and so did the holder for which the rewrite waited.

Cause: a request holds its leading locks while it waits for the next, and those forbade writes.

Fix: from cluster version 6, a lock on a whole table forbids writes only once its request is granted in full. The requester examines the changes until then, as after any wait.

Failed attempts: none.

Cost: none. A holder with `wait` that then locks a row of a partition which the rewrite has taken gets 40P01, as it would in PostgreSQL.

Test: `RewriteLockTest.waitForOnePartitionAbortsNoWriteOfAnother`.
