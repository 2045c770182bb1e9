# A rewrite of a referenced table stopped a subscriber

Status: fixed, unless the same transaction changes the set of primary keys

Found by: the independent test of the change stream at 13a8d40.

Symptom: "cannot truncate a table referenced in a foreign key constraint" at each retry.

Cause: the rewrite was sent as a TRUNCATE of that table alone.

Fix: from cluster version 4, it is [sent as updates](bug-rewrite-duplicates-subscriber-rows.md) if the truncation would lack a referencing
table. That needs unchanged primary keys, so a transaction that also inserts or deletes rows of the table is still sent as a TRUNCATE.

Test: `ChangeSenderTest.rewriteOfAReferencedTableIsSentAsUpdates`.
