# An operator ran before the condition that guards it

Status: fixed

Found by the independent test of the fix for [divisions](division-precedes-its-guard.md).

Symptom: after a volatile condition, `jsonb_typeof(d) = 'object' AND d - 'a' = '{}'` raised 22023, and a guarded product 22003.

Cause: `EvaluationOrder` moved a cheap conjunct past every other one.

Fix: only a plain test of columns, which cannot fail, passes a conjunct without side effects or with a SQL function.

Cost: side effects before such a guard can run for more rows than in PostgreSQL.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
