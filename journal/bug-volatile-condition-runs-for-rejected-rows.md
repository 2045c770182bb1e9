# A condition with side effects ran for rows that a comparison rejects

Status: fixed

Found by a comparison with PostgreSQL at 784a217.

Symptom: `WHERE charge(id) AND kind = 3` charged every row.

Cause: conjuncts ran in the order of the text. PostgreSQL orders them by cost.

Fix: `EvaluationOrder` moves cheap conjuncts ahead. Casts from text and divisions stay behind, because the function may be
their guard.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
