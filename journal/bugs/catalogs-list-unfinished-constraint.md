# The catalogs listed a constraint whose online change then failed

Status: fixed

Found by the independent test of clients at 98b4f529.

Symptom: The site of an online `ALTER TABLE ADD UNIQUE` was killed. A migration failed over, found the constraint in
`information_schema.table_constraints`, skipped its DDL and reported success. 30 s later the cluster removed the constraint, and a duplicate committed.

Cause: An online change stores its indexes and constraints at its start. Only [the catalog of pg_dump](dump-has-pending-constraints.md) omitted them.

Fix: The system relations that name them, except `ordo_schema_changes`, omit them, and so does `to_regclass`.
[Counts and dependencies](catalog-counts-include-unfinished-member.md) still include them. The migration then repeats its DDL, which waits for the
abandoned change to expire.

Failed attempts: none.

Cost: An index that is being built no longer shows as `INVALID`, and a write can violate a constraint that is not listed yet. `OnlineMigrationTest`
and `RestoreOrderTest` now detect the start of a change in `ordo_schema_changes`.

Test: `SchemaChangeTest.catalogsOmitAMemberUntilItsChangeHasFinished`.
