# Renaming a table or constraint broke a body that names it

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: each call failed with 42P01 or 42704.

Cause: the target was renamed, but not its use as a qualifier, nor the name after ON CONSTRAINT.

Fix: the target gets its old name as an alias, and the constraint its new name.

Cost: none.

Test: `BodyMigrationTest` and `side_effects.sql` in `ScriptedComparisonTest`.
