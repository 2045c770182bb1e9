# `pg_restore --jobs 8` lost triggers

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: 1 of 100 triggers was missing, after a 40001.

Cause: one job commits in each round, and a statement had 16 attempts.

Fix: `SchemaChangeRetry` allows DDL that reads no rows 10,000 attempts, as long as other schema changes keep committing.

Cost: beside a steady stream of other schema changes, DDL can keep retrying for minutes before it commits or fails.

Test: `ParallelRestoreTest.concurrentGrantsAllCommit`.
