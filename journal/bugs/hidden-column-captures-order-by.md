# A locking cursor's hidden column captured ORDER BY

Status: fixed

Found by the independent attack on the SQL fixes.

Symptom: `ORDER BY versions` sorted by the row versions, or got 42702.

Cause: that was the name of the hidden column.

Fix: its name is empty.

Cost: none.

Test: `LockingCursorTest.orderByCannotNameTheHiddenColumn`.
