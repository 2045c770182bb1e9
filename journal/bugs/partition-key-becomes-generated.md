# SET EXPRESSION made a partition key's column generated

Status: fixed from cluster version 6

Found by a comparison with PostgreSQL at da82c549.

Symptom: after `ALTER COLUMN ... SET EXPRESSION AS (...) NOT VALID` on a column of a partition key, valid insertions and updates failed with 23514. No row reached a wrong partition.

Cause: a row is routed before its columns are generated. Only CREATE TABLE refused such a key.

Fix: `SET EXPRESSION` raises 42P17 too, also for the key of a subpartitioned table. A restore is exempt, so that a dump of such a table behaves as before.

Failed attempts: none.

Cost: none.

Test: `GeneratedValuesTest.columnOfAPartitionKeyCannotBecomeGenerated`.
