# `pg_restore --jobs` can fail to create indexes and constraints

Status: fixed

Found by the check of [the fix for large tables](parallel-restore-leaves-table-empty.md).

Symptom: two jobs build indexes of one table at once, and the second gets 55006. pg_restore prints the statement and goes on. No
row is missing.

Cause: a table has at most one online schema change, and [other DDL is refused](../../docs/reference/schema-changes.md) meanwhile, where
PostgreSQL waits.

Fix: a statement that can run online waits for the other change, and tries again every 100 ms. `lock_timeout`, `statement_timeout`
and a cancel request end the wait. Other DDL gets 55006, as documented.

Cost: a second index build blocks, where it failed at once.

Test: `ParallelRestoreTest.secondIndexBuildOfATableWaitsForTheFirst`.
