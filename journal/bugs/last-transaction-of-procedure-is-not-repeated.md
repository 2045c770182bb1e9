# A procedure's last transaction was not repeated

Status: fixed

Found by the independent stress test at e16199f4.

Symptom: a procedure that had committed, and then updated a row and returned, got OD004 after one conflict.

Cause: the earlier commit made the session release the call's result before the last commit. A statement whose result is received is not repeated.

Fix: the result stays held while the last transaction has writes.

Failed attempts: none.

Cost: none.

Test: `ProcedureTransactionTest.lastTransactionIsRepeatedAfterAConflict`.
