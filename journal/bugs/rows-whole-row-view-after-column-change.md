# A view of a whole row depended on every column

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a view with `to_jsonb(t)` blocked ADD COLUMN, and DROP COLUMN CASCADE dropped it.

Cause: `ExpressionBinder.bindWholeRow` recorded a dependency on each column.

Fix: it records none. `ViewCommands.refreshDependencies` corrects the views of earlier releases before a column is dropped.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
