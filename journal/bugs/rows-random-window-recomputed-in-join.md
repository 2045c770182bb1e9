# A joined volatile subquery ran for each row

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: 50 passengers got about 32 distinct seats from `row_number() OVER (ORDER BY random())`.

Cause: `SourcePlanner.planLookup` opened the subquery for each outer row if an index served the join.

Fix: a volatile source becomes a hash table.

Cost: the subquery is computed in full; below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
