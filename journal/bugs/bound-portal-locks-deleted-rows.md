# A bound FOR UPDATE portal returned deleted rows

Status: fixed

Found by: the independent test of the fixes to transactions. No release had the bug.

Symptom: it returned the rows that its transaction had deleted between Bind and Execute.

Cause: it read the state at Bind without the row versions that DECLARE uses.

Fix: a locking portal skips the rows that its transaction has changed.

Cost: such a portal becomes a locking cursor, which [is not replayed](../../docs/reference/transactions.md).

Test: `CursorStateTest.lockingPortalSkipsRowsThatItsTransactionHasDeleted`.
