# CREATE INDEX was not online if Close preceded Sync

Status: fixed

Found by the independent test of clients at 71e3321. 13a8d40 has it too.

Symptom: on 900,000 rows and a budget of 1 GB, the statement ran as one transaction and got 54000.

Cause: a statement counted as alone in its transaction only if Sync directly followed its Execute.

Fix: the look-ahead skips up to 1 KiB of Close messages.

Failed attempts: none.

Cost: none.

Test: `ParallelRestoreTest.indexBuildIsOnlineIfClosePrecedesSync`.
