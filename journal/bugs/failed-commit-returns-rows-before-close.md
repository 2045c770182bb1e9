# A failed autocommit statement returned its rows if Close preceded Sync

Status: fixed

Found by the independent test of clients at 71e3321. 13a8d40 has it too.

Symptom: through r2dbc-postgresql, three clients that inserted one key all got their row, and two then got 23505. Callers that stop at the
first row, such as Spring's `first()`, counted 60 sales of 20 seats.

Cause: a failed commit removed the held response only if nothing followed it. That driver sends Close after Execute.

Fix: the response is removed together with the CloseComplete messages that follow it, as if Execute had failed.

Failed attempts: none.

Cost: none. As in PostgreSQL, the results of earlier statements before one Sync still precede the error.

Test: `HeldResultTest.closeBeforeSyncLeavesTheResultReplaceable`.
