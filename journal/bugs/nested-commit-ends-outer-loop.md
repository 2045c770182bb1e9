# A COMMIT in a called procedure ended its caller's loop

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: a loop over a query with FOR UPDATE called a procedure that commits. It succeeded after the first of 100 rows.

Cause: only the innermost procedure was checked for an open query. The caller's was closed, and then looked exhausted.

Fix: each procedure that the COMMIT or ROLLBACK unwinds is checked, and gives the documented 0A000.

Failed attempts: none.

Cost: none.

Test: `ProcedureTransactionTest.calledProcedureCannotCommitInALoopOverALockingQuery`.
