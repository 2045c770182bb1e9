# Later DDL changed the old row of a published change

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of clients at 93666bfc. 13a8d40 has it too.

Symptom: a transaction deleted a row of a table without a primary key, and then dropped a column or added one with a default; or it renamed an enum label
in the row's key. A PostgreSQL subscriber that had not made the same change found no such row, kept its own, and reported no error.
After a swap of the names of two tables, columns or labels, it applied the earlier changes to the wrong one.
A rename to a new name has the same cause, but the subscriber reports an error until it has that name.

Cause: the stream decoded all changes of a transaction with its final definitions.

Fix: `RedefinedTables` finds these transactions at their origin. If all writes of the table precede the DDL, a marker makes the capture add a
`PreviousDefinition` record, and they are sent as PostgreSQL sends them. Otherwise, and below cluster version 4, the commit gets 0A000 while a slot exists.
So does an added default, where the subscriber's own default decides which definition finds the row. [A reused name](truncated-swap-fills-wrong-table.md) is always refused.

Open: a table with `REPLICA IDENTITY FULL` and a primary key is not refused for another column, because a subscriber with that key applies the changes correctly.
One without the key can still skip them.

Failed attempts: none. The previous definitions are not used for all DDL: in a comparison, they stopped a subscriber of PostgreSQL 15 in three
migrations that one of Ordo follows, such as adding, filling and renaming a column.

Cost: PostgreSQL accepts the refused transactions. They must be split, as `PublishedMigrationTest` now does. A subscriber that makes the change first now stops
with an error at the others, as it does behind PostgreSQL. The stream has a new kind of record at cluster version 4.

Test: `MigrationScenarioTest`, with the cases `deletedRowHasAColumnThatItsTransactionDropsLater`, `earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe`,
`refusesAnEarlierChangeThatNeitherDefinitionExpresses`, `fullIdentityBesideAPrimaryKeyHasAColumnThatIsDroppedBetweenChanges` of its `migrations.sql`. Since
[recorded commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
