# An aggregate sorted by another value than its argument

Status: fixed

Found by a comparison with PostgreSQL at 784a217.

Symptom: `array_agg(f() ORDER BY f())` called `f` twice for each row.

Cause: the key was bound apart from the equal argument.

Fix: it reads the argument's value.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
