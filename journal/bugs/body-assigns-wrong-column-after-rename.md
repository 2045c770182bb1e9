# A BEGIN ATOMIC body assigned the wrong column after a rename

Status: fixed

Found by: the independent test of the fixes for SQL.

Symptom: after RENAME COLUMN and the addition of a column with the old name, the body's SET and INSERT wrote the new column.

Cause: the columns of a statement's target were not rewritten.

Fix: that of [the body that deleted every row](renamed-column-makes-body-delete-all-rows.md).

Cost: that of the same fix: a change after which the body cannot be rewritten gets 0A000.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
