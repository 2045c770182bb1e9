# A CALL that commits depended on how TCP split its messages

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: with node-postgres 8.11, 7 of 60 calls got 2D000.

Cause: the call could commit only if its Sync had already arrived.

Fix: the Execute of a CALL or DO waits for the next message, as that of DDL does.

Failed attempts: none.

Cost: none.

Test: `ProcedureTransactionTest.callCommitsIfItsSyncArrivesLater`.
