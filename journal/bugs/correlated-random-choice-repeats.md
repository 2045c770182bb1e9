# A correlated subquery repeated its random choice

Status: fixed

Found by the test of the fixes for SQL.

Symptom: a derived table with `random()` was evaluated once for all outer rows.

Cause: it became a hash table.

Fix: it runs for each outer row, unless the correlation reads a computed column.

Cost: such a subquery scans its table for each outer row.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
