# NULLIF returned the type of its second argument

Status: fixed

Found by the independent test of clients at 93666bfc.

Symptom: `nullif(day, now())` gave a `timestamptz`, and `nullif(level, 0)` of a `real` a `double precision`. PostgreSQL keeps the first type.

Cause: The comparison casts both arguments to the wider type, and only integers kept their own.

Fix: In a query or a modification, a `date`, `timestamp` or `real` keeps its type too.

Failed attempts: none.

Cost: Such statements are not replayed until the upgrade is finalized, and no longer match an index on that expression, even in ON CONFLICT.
[Definitions](bug-nullif-widens-type-in-definitions.md) keep the wider type.

Test: `query_forms.sql` in `ScriptedComparisonTest`.
