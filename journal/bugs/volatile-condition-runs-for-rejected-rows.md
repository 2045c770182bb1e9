# A condition with side effects ran for rows that a comparison rejects

Status: fixed

Found by a comparison with PostgreSQL at 784a217.

Symptom: `WHERE charge(id) AND kind = 3` charged every row.

Cause: conjuncts ran in the order of the text. PostgreSQL orders them by cost.

Fix: `EvaluationOrder` moves cheap conjuncts ahead, also in HAVING and from an outer query. Casts from text and most function
calls stay behind, because the volatile function may be their guard. `FilterPushdown` takes an outer condition below a volatile
set-returning call or a WITH clause.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
