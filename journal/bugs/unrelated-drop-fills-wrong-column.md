# Beside a dropped table, a subscriber filled the wrong column

Status: fixed

Found by the independent test of the fixes at 6013ae24. It was a regression of f30852fa, and no release has it.

Symptom: a transaction updated a table, emptied and dropped another, renamed a column of the first, and added one with that name. A subscriber
that had run the DDL first silently stored the update in the new column.

Cause: a dropped table selects the previous schema for all tables, and only a renamed column counted as reusing a name.

Fix: a table in which another column takes a former name is never sent with its previous definition.

Failed attempts: none.

Cost: if it needs that definition, the transaction gets 0A000. After a plain RENAME COLUMN beside a dropped table's changes, a subscriber that
migrates first still stops with an error, as behind PostgreSQL. On 13a8d40 it continued, so the third case of the finder's script still fails.

Test: `MigrationScenarioTest`, with the case `addedColumnWithAFormerNameGetsNoEarlierValue` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
