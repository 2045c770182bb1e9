# A locking cursor on an ordered view returned deleted rows

Status: fixed

Found by the independent attack on the SQL fixes at d4e686d.

Symptom: PostgreSQL skips the rows that the transaction has deleted.

Cause: the view's sort dropped the row keys.

Fix: in the plan of a locking cursor, sorts keep them.

Cost: none.

Test: `LockingCursorTest.rowsOfAViewOrSubqueryAreLocked`.
