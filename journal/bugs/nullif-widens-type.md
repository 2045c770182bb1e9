# NULLIF returned the type of its second argument

Status: fixed

Found by the independent test of clients at 93666bfc.

Symptom: `nullif(day, now())` gave a `timestamptz`. PostgreSQL keeps the first type.

Cause: The comparison casts both arguments to the wider type, and only integers kept their own.

Fix: In a statement, a procedure, a trigger function, CREATE TABLE AS and the arguments of CALL, a `date` or `timestamp` keeps its type too (`NullIfBinder`).
The stored text of a view keeps the wider type, so CREATE VIEW writes a cast into it (`NullIfCasts`).

Failed attempts: The first fix covered only queries and modifications, and [no longer matched indexes](nullif-misses-its-index.md). It cast a
computed `timestamp` back from `timestamptz`, which moved a time that the session's time zone skips.

Cost: Such statements are not replayed until the upgrade is finalized. An earlier view gets the narrower type when it is restored from a dump, and
CREATE OR REPLACE with its old text fails with 42P16. [Some definitions](nullif-widens-type-in-definitions.md) keep the wider type.

Test: `query_forms.sql` in `ScriptedComparisonTest`, and `NullIfTest`.
