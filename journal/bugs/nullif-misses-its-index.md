# NULLIF of two types no longer matched its index

Status: fixed

Found by a review of [the fix of its type](nullif-widens-type.md) at 98b4f529. No release has it.

Symptom: With a unique index on `nullif(day, starts_at)` of a `date` and a `timestamp`, `ON CONFLICT (nullif(day, starts_at))` failed with 42P10,
and a query for that expression scanned the table.

Cause: The statement's expression was a `date`, and that of the index a `timestamp`.

Fix: The target of ON CONFLICT is bound as an index is. `IndexPath` also matches the `timestamp` form of a comparison, a null test and a sort key.

Failed attempts: none.

Cost: `nullif(day, starts_at) IN (...)`, an OR of such conditions, and a larger expression around the call still use no such index. Write
`nullif(day::timestamp, starts_at)` in the query.

Test: `NullIfTest`, and `query_forms.sql` in `ScriptedComparisonTest`.
