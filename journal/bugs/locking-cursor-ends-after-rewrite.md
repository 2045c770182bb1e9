# A locking cursor silently ends after its transaction has rewritten the table

Status: fixed

Found by the independent test of clients and connectors at 71122c50.

Symptom: `DECLARE ... FOR UPDATE`, `FETCH 2`, a type change of that table, and `FETCH ALL` returns none of the other 98 rows.

Cause: such a cursor skips the rows that its transaction has deleted, and a rewrite deletes the former storage.

Fix: the fetch gets 55006, which PostgreSQL gives at the schema change.

Rejected: returning the remaining rows. They would include those that the transaction had deleted or changed before the rewrite.

Cost: the cursor gets 55006, so its transaction must open it again.

Test: `LockingCursorTest.fetchFailsOnceItsTransactionHasReplacedTheTable`.
