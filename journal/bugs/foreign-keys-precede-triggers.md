# Keys were processed before AFTER triggers of any name

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: a trigger `"Audit"` no longer saw the children of a deleted row, which it does in PostgreSQL.

Cause: PostgreSQL orders its internal triggers, such as `RI_ConstraintTrigger_a_1`, among the others by name.

Fix: `StatementEvents` sorts each row's events by those names.

Cost: below cluster version 4, such a statement is not replayed.

Test: `side_effects.sql` in `ScriptedComparisonTest`.
