# After RENAME COLUMN, a BEGIN ATOMIC body deleted every row

Status: fixed

Found by the test of the fixes for SQL.

Symptom: the column's old name then denoted a parameter. A new column could capture a parameter or an assignment too.

Cause: the columns of a statement's target were not rewritten, and ALTER TABLE was exempt from the refusal.

Fix: `StatementRewriter` renames them and writes parameters as `$n`. Any other change of meaning, except a change of type,
gets 0A000.

Cost: dropping a column that a body reads through `*` is refused, as in PostgreSQL.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
