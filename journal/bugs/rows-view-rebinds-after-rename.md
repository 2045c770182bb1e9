# RENAME COLUMN changed the rows of a view

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: after the rename, an unqualified name meant an outer table's column, and a natural join became a cross join.

Cause: the check compared only the set of columns that the view reads.

Fix: `StoredDefinitionGuard` compares each reference. `ViewAliases` gives the table column aliases with the old names, as
PostgreSQL does when it prints such a view.

Cost: none. Renames and new columns that were refused now succeed.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
