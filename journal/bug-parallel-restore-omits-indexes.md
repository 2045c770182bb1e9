# `pg_restore --jobs` can fail to create indexes and constraints

Status: open

Found by the check of [the fix for large tables](bug-parallel-restore-leaves-table-empty.md).

Symptom: two jobs build indexes of one table at once, and the second gets 55006. pg_restore prints the statement and goes on. No
row is missing.

Cause: a table has at most one online schema change, and [other DDL is refused](../docs/schema-changes.md) meanwhile, where
PostgreSQL waits.

Fix: none yet. Waiting would replace that documented error. Run the printed statements again, or restore `--section post-data`
with one job.

Cost: none.

Test: `ParallelRestoreTest.secondIndexBuildOfATableWaitsForTheFirst` is expected to fail.
