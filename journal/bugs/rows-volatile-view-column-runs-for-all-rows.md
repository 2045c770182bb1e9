# A view's volatile function ran for unselected rows

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a query for one row of a view ran a writing function for all rows.

Cause: no condition was pushed below a projection with a volatile column.

Fix: conditions that read no volatile column are pushed.

Cost: below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
