# A procedure's COMMIT dropped the role that its caller had set

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: after `SET LOCAL ROLE tenant; CALL purge()` in one message, the procedure ran as the login role from its first COMMIT on, and deleted other
tenants' rows.

Cause: a call counted as a transaction of its own although SET statements preceded it.

Fix: a COMMIT or ROLLBACK that would undo such a setting gets 2D000.

Failed attempts: none.

Cost: a harmless `SET LOCAL` before such a call is refused too, as in a simple query of PostgreSQL.

Test: `ProcedureTransactionTest.transactionEndMustNotUndoTheSettingsOfTheCaller`.
