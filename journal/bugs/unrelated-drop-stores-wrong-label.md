# Beside a dropped table, a subscriber stored the wrong enum label

Status: fixed

Found by the independent test of the fixes at 73c0806e. It was a regression of f30852fa, and no release has it.

Symptom: a transaction updated an enum column, emptied and dropped another table, renamed the label, and added one with its former name.
A subscriber that had run the DDL first silently stored the added label.

Cause: a dropped table selects the previous schema for all tables. That was excluded if another table or column took a former name, but not if a label did.

Fix: one check covers all three kinds of name that the stream sends.

Failed attempts: d838c05c covered only columns.

Cost: if the table needs its previous definition, because the label is in its replica identity, the transaction gets 0A000.

Test: `MigrationScenarioTest`, with the case `addedLabelWithAFormerNameGetsNoEarlierValue` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
