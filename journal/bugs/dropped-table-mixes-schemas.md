# A transaction with a dropped table was sent with two schemas

Status: fixed

Found by the independent test of the change stream at 06bce0c5. 4b69c4b4 introduced it.

Symptom: a transaction changed two tables, dropped one, and renamed a column of the other. A subscriber stopped with an error both before and after the same DDL.

Cause: the dropped table's changes had the previous schema, and the others the final one.

Fix: `RedefinedTables` selects the previous definitions beside a dropped table's changes, if all tables can have them.

Failed attempts: none. Where a table is written after its DDL, omitting the dropped table's changes again was rejected: that loses them silently.

Cost: in that case a subscriber needs the final schema and the dropped table, as it does behind PostgreSQL.

Test: `MigrationScenarioTest`, with the cases `truncatedAndDroppedTablesShareOneSchemaWithTheOthers`,
`truncationOfADroppedTableNamesARenamedReferencingTableByItsPreviousName` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md),
the stream must equal PostgreSQL's.
