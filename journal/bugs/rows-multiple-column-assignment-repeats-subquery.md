# SET (a, b) = (SELECT ...) ran its subquery for each column

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: the columns came from different runs, and side effects were repeated.

Cause: each column selected a field of the same volatile subquery, whose result is not cached.

Fix: the first column stores the row, and the others load it.

Cost: below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
