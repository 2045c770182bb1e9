# A rewrite erased the rows of a subscriber whose publication omits insert or delete

Status: fixed

Found by the independent test of clients at 98b4f52.

Symptom: under `publish = 'update, delete, truncate'`, `ALTER COLUMN TYPE` emptied the subscriber's table without an error.
Under `publish = 'insert, update, truncate'`, it erased the deleted rows that the subscriber had kept, and so did `ADD PRIMARY KEY` on an empty table.

Cause: a rewrite was sent as a truncation and insertions to every consumer of truncations. That is harmless only if the consumer has exactly the publisher's rows.

Fix: that form needs all four kinds of change. Any other consumer gets updates, or nothing if the primary keys change, as under a publication without `truncate`.
The rewrite of another table does not truncate such a table through a foreign key either.

Failed attempts: none.

Cost: the refusals under a publication without `truncate` now apply to any that omits a kind of change: 0A000 while a slot exists, for a rewrite that
changes or lacks primary keys beside changes of its rows, and for every rewrite below cluster version 4. If a rewrite changes the primary keys of a fully published table,
a subscriber with a foreign key from a partly published one stops with an error instead of losing that table's rows.

Test: `MigrationScenarioTest`, with the cases `rewriteUnderAPartialPublicationIsSentAsUpdates`, `rewriteOfAnEmptyTableKeepsTheArchivedRows`,
`onlyAStatementTruncatesAPartlyPublishedReferencingTable` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must
equal PostgreSQL's.
