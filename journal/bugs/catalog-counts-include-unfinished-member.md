# Catalog counts and dependencies include the member of an unfinished schema change

Status: open

Found by the independent review of fixes at bfa76281.

Symptom: During an online change, `pg_depend`, `pg_tables.hasindexes`, and `relchecks`, `relhasindex` and `relhastriggers` of `pg_class` include the new
index or constraint, although the change can still fail. None of them shows its name.

Cause: They read the table's members directly, without the filter of [the other catalogs](catalogs-list-unfinished-constraint.md).

Fix: none yet. They would have to omit `CatalogEntries.listPendingOids`. `RestoreOrderTest.dumpOmitsTheConstraintsOfAnUnfinishedSchemaChange` relies on
`relchecks` to tell a dump's catalog from the ordinary one, so it needs a replacement first.

Failed attempts: none was made.

Test: `SchemaChangeTest.countsOmitAMemberUntilItsChangeHasFinished`, which is expected to fail.
