# USING could not read a column that its statement drops

Status: fixed

Found by the comparison with PostgreSQL at 13a8d40.

Symptom: `ALTER name TYPE text USING name || surname, DROP surname` got 42703.

Cause: all drops ran before the type changes.

Fix: a column that a USING clause reads is dropped after the type changes.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
