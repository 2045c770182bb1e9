# TRUNCATE CASCADE hid a substituted table from the guard of referential actions

Status: fixed

Found by the independent test of roles. Release 0.4.0 has it.

Symptom: a cascade's trigger ran `TRUNCATE caches CASCADE`, which fired the trigger of a table that refers to `caches` with `NO ACTION`. That trigger ran as the owner, and read the caller's own `rates`.

Cause: [the traversal](view-hides-substituted-table.md) followed only the foreign keys whose actions change rows.

Fix: from the tables that a body with the words `TRUNCATE` and `CASCADE` names, it follows all foreign keys.

Cost: more actions with such a body run as their caller, under a path that selects another role's namesake.

Test: `CodeAuthorsTest.referentialActionFindsANamesakeBehindARelation`.
