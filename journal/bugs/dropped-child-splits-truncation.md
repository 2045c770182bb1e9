# A table was truncated without the dropped table that referred to it

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of the change stream at 06bce0c5. 4b69c4b4 introduced it.

Symptom: after `TRUNCATE trips CASCADE; DROP TABLE seats` in one transaction, a subscriber stopped at the foreign key while it had `seats`, and at the missing table without it.

Cause: the dropped table's truncation precedes the catalog's change, and the later truncation of `trips` named only the tables of the final catalog.

Fix: `DroppedTables` marks a table whose last change is a truncation, and the capture adds it to the truncation of the tables that it referred to.

Open: if the transaction fills the dropped table again, that would erase its new rows. The subscriber stops until its foreign key is dropped, and loses nothing.

Failed attempts: none. The open case needs the dropped table's changes after the catalog's change, which was not attempted. Omitting them, as 13a8d40 does, loses them silently.

Cost: the dropped table is truncated twice.

Test: `MigrationScenarioTest`, with the cases `truncationNamesADroppedReferencingTable`, `truncationNamesADroppedReferencingTableThatIsFilledAgain` of its
`migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
