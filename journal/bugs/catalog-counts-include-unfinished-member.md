# Catalog counts and dependencies include the member of an unfinished schema change

Status: fixed

Found by the independent review of fixes at bfa76281.

Symptom: During an online change, `pg_depend`, `pg_tables.hasindexes`, and `relchecks`, `relhasindex` and `relhastriggers` of `pg_class` include the new
index or constraint, although the change can still fail. None of them shows its name.

Cause: They read the table's members directly, without the filter of [the other catalogs](catalogs-list-unfinished-constraint.md).

Fix: `Catalog.withoutPendingMembers` is the one catalog of all system relations and catalog functions. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: none was made.

Test: `SchemaChangeTest.countsOmitAMemberUntilItsChangeHasFinished`.
