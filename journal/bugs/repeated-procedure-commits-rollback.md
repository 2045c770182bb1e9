# A procedure's ROLLBACK was committed after a conflict

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: two calls competed for the last seat. The second reported that it had rolled its sale back, and both tickets were stored.

Cause: the session chose between commit and rollback after the first execution. The repetition after a conflict could stop at ROLLBACK instead, and
was submitted.

Fix: no execution that has stopped at ROLLBACK is submitted, and the procedure continues behind that statement. A discarded re-execution no longer
replaces the procedure's continuation.

Failed attempts: none.

Cost: none.

Test: `ProcedureTransactionTest.repetitionThatReachesRollbackCommitsNothing`.
