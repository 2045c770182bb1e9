# fetchval of one locked row with a side effect got 40001

Status: fixed

Found by the independent attack on the transaction fixes at 8804593.

Symptom: its transaction was not replayed. No release had the bug.

Cause: any row limit made such a query a cursor.

Fix: not if its plan proves that it has at most one row.

Cost: none.

Test: `LockingCursorTest.rowLimitKeepsAQueryOfOneRowReplayable`.
