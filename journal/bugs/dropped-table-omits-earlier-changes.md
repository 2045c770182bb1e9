# The stream omitted the changes of a table that their transaction drops

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent tests of the latest changes and of clients at 98b4f52. 13a8d40 has it too.

Symptom: after `INSERT INTO t ...; DROP TABLE t` in one transaction, a subscriber that keeps the table lacked the row. PostgreSQL sends it.
After `TRUNCATE t; DROP TABLE t; CREATE TABLE t ...`, the subscriber kept the old rows beside the new ones, without an error.

Cause: the commit carried only net writes, and the capture knew only the tables of the transaction's final catalog.

Fix: while a slot exists, `DroppedTables` puts the table's writes and truncations before those of the catalog, so that they are captured with its previous definition.
The stream keeps that definition for the dropping transaction.

Open: the previous definition cannot express a write after the transaction has changed the table's name, columns, enums, primary key or publications.
Those writes are still omitted, as all are below cluster version 4. If one of them is a deletion or truncation, and another published table takes the name,
the commit gets 0A000. Sending them needs a definition for each statement in the stream, which was not attempted.

Failed attempts: none. The other omissions are not refused, because that would break migrations that add a column, fill it, copy the table and drop it.

Cost: those writes are now replicated, and count twice toward the heap's limit. A subscriber that has dropped or altered the table first now stops with an error
until it has the table again, as it does behind PostgreSQL. Commits have a new marker at cluster version 4.
Of 106 random migrations in the independent test of the fixes at 6013ae24, 42 that worked on 13a8d40 now stop a subscriber that migrates first. Six more need
a subscriber with both the final schema and the dropped table, and four swaps are refused. Five that silently diverged are refused, and none diverges.
The fix was kept because an error is better than a silent omission.

Test: `MigrationScenarioTest`, with the cases `sendsTheChangesOfATableThatItsTransactionDrops`, `changesOfADroppedTablePrecedeThoseOfItsNamesake`,
`truncationOfADroppedTableNamesItsReferencingTables`, `refusesToReplaceATableAfterAnOmittedDeletion`, `sendsTheChangesOfADroppedTableAfterAChangeOfItsColumns`
of its `migrations.sql`. `PublishedMigrationTest.refusesAMigrationBesideASlotBeforeFinalization`. Since [recorded commits](../decisions/recorded-commits.md),
the stream must equal PostgreSQL's.
