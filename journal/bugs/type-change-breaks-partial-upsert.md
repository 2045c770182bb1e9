# After ALTER TYPE, ON CONFLICT missed a partial index

Status: fixed

Found by the independent test of the SQL fixes at d4e686d.

Symptom: each upsert got 42P10.

Cause: the predicate's literal was cast to the old type, so the statement's predicate did not imply it.

Fix: a literal in a predicate gets no cast if it has the same value in both types.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
