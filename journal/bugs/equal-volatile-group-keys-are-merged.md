# Two volatile keys of equal text got one value

Status: fixed

Found by the test of the fixes for SQL.

Symptom: grouping by two dice gave 6 groups.

Cause: the slot of the first key replaced every equal expression.

Fix: a result column that is a key of its own is left alone.

Cost: none.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
