# A portal returned later and rolled-back rows

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: asyncpg's cursor returned writes that were made after it was opened, even after their rollback.

Cause: a portal started at its first Execute, not at Bind.

Fix: `BoundQueries` opens each bound query before another statement runs. A short query without side effects runs
then. Any other fixes the writes that it sees, and computes no row.

Failed attempts: opening every query lazily kept its transaction from being replayed, so a hot row aborted it.

Cost: a transaction that runs a statement between the Bind and the Execute of a long query is not replayed.

Test: `CursorStateTest.portalReadsTheStateAtBind`.
