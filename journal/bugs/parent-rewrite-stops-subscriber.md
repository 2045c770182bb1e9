# A rewrite of a referenced table stopped a subscriber

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: "cannot truncate a table referenced in a foreign key constraint" at each retry.

Cause: the rewrite was sent as a TRUNCATE of that table alone.

Fix: from cluster version 4, it is [sent as updates](rewrite-duplicates-subscriber-rows.md) if the truncation would lack a referencing
table. `RewriteDifference` adds the rows that the same transaction deletes and inserts. If the rewrite itself changes the primary keys, no
message can name a subscriber's old rows, so `ReferencingTables` has the referencing tables truncated and sent again.

Cost: beside a slot, a rewrite of the primary keys writes all rows that refer to it, so it can get 54000 or 40001.

Test: `MigrationScenarioTest`, with the cases `rewriteOfAReferencedTableIsSentAsUpdates`, `rewriteOfAReferencedTableBesideAnInsertionIsSentWithoutATruncation`,
`rewriteOfAnEmptyReferencedTableIsSentWithoutATruncation`, `rewriteWithOtherPrimaryKeysSendsTheReferencingTablesAgain` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
