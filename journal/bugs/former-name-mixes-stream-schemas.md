# A migration was sent with a mixture of schemas that stopped every subscriber

Status: fixed

Found by the independent test of the fixes at 73c0806e. It was a regression of d838c05c, and no release has it.

Symptom: one table needed its previous definition, and a new column of another changed table took a former name. The commit succeeded,
and subscribers with the previous and with the final schema both stopped with an error.

Cause: the refusal looked only for a renamed object with a former name, and not for a new one.

Fix: it uses the same check that excludes the previous definition, for tables, columns and labels.

Failed attempts: none.

Cost: while a slot exists, such a transaction gets 0A000, although 13a8d40 committed it. The DDL must run in a transaction of its own.

Test: `MigrationScenarioTest`, with the case `refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
