# A cursor lost rows under a locking WITH query

Status: fixed

Found by the independent attack on the transaction fixes at 0216089.

Symptom: after an update of the locked row, the remaining rows were missing. No release had the bug.

Cause: the WITH query was evaluated again for each row, and skipped a row that it had returned.

Fix: an inner query skips changed rows only if it is the only FROM item, and so runs once (`LockingSources`).

Cost: none.

Test: `LockingCursorTest.lockingWithQueryKeepsTheRowsThatItHasReturned`.
