# asyncpg's `fetchval()` aborted on a hot row

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: most autocommit sales with RETURNING got 40001.

Cause: the driver sends a row limit of 1, and reaching a limit made the result count as received.

Fix: a result that has no row left stays held.

Cost: none.

Test: `HeldResultTest.resultThatJustReachesTheRowLimitStaysHeld`.
