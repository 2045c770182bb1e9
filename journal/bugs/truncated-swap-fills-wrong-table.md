# A subscriber applied changes to the wrong table after a swap of names

Status: fixed

Found by the independent test of the change stream at 06bce0c5. 13a8d40 has it for a subscriber that swaps the names last.

Symptom: after `TRUNCATE staging; INSERT INTO staging ...` and a swap of names in one transaction, a subscriber replaced the rows of the other table, without an error.
With a change of that table too, it diverged whenever it swapped the names, which cc32a1bc had introduced. So it did if one table was written before the swap and one after it.
Since that commit, any change before a swap also went to the wrong table at a subscriber that swapped first, as 13a8d40 required.

Cause: `RedefinedTables` ignored truncated and rewritten tables, and selected each table's definition without regard to the others.

Fix: it follows a table through its storage ids. While a slot exists, the commit gets 0A000 if a change, truncation or rewrite precedes the reuse of a name of its table,
columns or labels. So it does if another table needs the previous schema beside a reused name, and if an existing table takes the name of a dropped one whose changes are sent.
A new table may take that name unless an inserted row remains until the drop: a subscriber that replaces the table first would keep that row.

Failed attempts: sending truncated tables with their previous names, as PostgreSQL does. That passed the reproduction, but no stream suits both a subscriber
that swaps first and one that swaps last, and neither reports an error.

Cost: PostgreSQL and 13a8d40 accept the refused transactions. Load a staging table in one transaction, and swap the names in the next.

Test: `MigrationScenarioTest`, with the cases `refusesAReusedNameThatNoSchemaOfASubscriberResolves`, `refusesToReplaceATableAfterAnInsertion`,
`refusesToTruncateAnEmptyReferencingTableUnderAReusedName` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must
equal PostgreSQL's.
