# TABLE in a RETURN body blocked migrations

Status: fixed

Found by the independent test of the SQL fixes at d4e686d.

Symptom: RENAME TO got 42601, and ADD COLUMN 0A000.

Cause: `TABLE t` takes neither an alias nor a list of columns.

Fix: `StandardBodies` writes it as `SELECT * FROM t`.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
