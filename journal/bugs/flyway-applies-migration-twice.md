# A Flyway instance that has waited for its lock applies a migration twice

Status: fixed

Found by the independent test of clients at 36ccae7. 13a8d40 has it too.

Symptom: Flyway polls `pg_try_advisory_xact_lock` in one transaction, commits the migration on a second connection, and then commits its history row on the first. After a refused poll and a migration with DDL, that COMMIT always got 40001, so the next start ran the migration again.

Cause: the DDL makes the origin execute the transaction again. The refused poll then succeeded, because the session held the lock, and the changed result aborted it.

Fix: a refusal is an input of the second execution, as it already was of replay. Under `group=true`, 100 pending migrations failed alike, because the transaction exceeded 256 statements; a reader of the catalog now keeps 8,192 for re-execution.

Failed attempts: none. Cost: none.

Tests: `ReexecutionTest.refusedLockStaysRefused` and `catalogReaderWithManyStatementsSurvivesDdl`.
