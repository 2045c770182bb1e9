# A recursive query computed a joined volatile subquery once

Status: fixed

Found by the review of the fix for volatile subqueries in joins.

Symptom: a random walk made the same choice in each iteration.

Cause: the subquery's hash table outlasted the iteration.

Fix: it expires with the working table. The nullable side of an outer join is kept, as in PostgreSQL's plan.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
