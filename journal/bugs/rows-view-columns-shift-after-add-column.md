# ADD COLUMN shifted a view's columns

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a view with `(f(x)).*` showed the new column under the name of the next one. DROP COLUMN shifted column aliases.

Cause: the star stayed in the stored text, and a field of a row type was no dependency.

Fix: `DefinitionRewriter` expands the star and adjusts the aliases when the row type changes. Fields are dependencies, which
ALTER TABLE computes again for views of earlier releases.

Cost: dropping or retyping a column that a view reads as a field is refused, as in PostgreSQL.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
