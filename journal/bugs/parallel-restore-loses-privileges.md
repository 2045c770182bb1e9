# `pg_restore --jobs` lost GRANTs and REVOKEs

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: with 4 jobs, 20 of 30 tables lacked their grants, and PUBLIC kept EXECUTE on 20 of 30 functions.

Cause: an object's privileges arrive as one query of several statements. All schema changes conflict, and a site repeated only a single
statement.

Fix: `SimpleQuery` repeats a query that is a whole transaction of DDL, unless it has read rows.

Cost: under concurrent schema changes, such a query takes a commit's latency for each attempt, where it failed with 40001 at once.

Test: `ParallelRestoreTest.concurrentGrantsAllCommit`.
