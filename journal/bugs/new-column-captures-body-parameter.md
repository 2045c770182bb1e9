# A new column captured a BEGIN ATOMIC body's parameter

Status: fixed

Found by: the independent test of the fixes for SQL.

Symptom: after ADD COLUMN with the parameter's name, the body's DELETE removed another row.

Cause: the body was bound again by name, and ALTER TABLE was exempt from the check of its meaning.

Fix: parameters are stored as `$n`, by [the same fix](renamed-column-makes-body-delete-all-rows.md) as for renamed columns.

Cost: a rewritten body shows `$n` in place of its parameter names.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
