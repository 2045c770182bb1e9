# `pg_restore --jobs 8` lost triggers

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: 1 of 100 triggers was missing, after a 40001.

Cause: one job commits in each round, and a statement had 16 attempts.

Fix: `SchemaChangeRetry` repeats DDL that reads no rows while other schema changes commit, [in a queue](ddl-starves-beside-other-ddl.md).

Test: `SchemaChangeFairnessTest.commitsAfterManyLostRounds`.
