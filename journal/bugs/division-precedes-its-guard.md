# A division ran before the condition that guards it

Status: fixed

Found by the independent test of the SQL fixes at d4e686d.

Symptom: `WHERE is_nonzero(n) AND total / n > 1` raised 22012.

Cause: `EvaluationOrder` counted every division among the conjuncts that precede a volatile one.

Fix: only a division by a constant other than 0 moves.

Cost: such a statement shares no plan with others.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
