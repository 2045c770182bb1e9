# A restored body called a built-in function in place of the user's

Status: fixed

Found by the independent test of operations at 93666bfc.

Symptom: A `RETURN` body called the user's `public.reverse(varchar)`. After a dump and a restore, it silently called the built-in `reverse`.

Cause: `pg_dump` orders routines by name, so the body came first. While a schema has no such routine, `public.reverse` denotes the built-in
function, as `public.uuid_generate_v4` must. The body was then stored with `pg_catalog.reverse`.

Fix: A body keeps the schema that a call has. Its owner may create that routine later, and the call then denotes it. Another role gets 0A000.
In a restore, the body's literals are not normalized for the parameters of the built-in function.

Failed attempts: With the kept schema alone, `StoredDefinitionGuard` refused the later CREATE FUNCTION.

Cost: none. A body that has already been restored keeps `pg_catalog`; define it again.

Test: `EarlierDumpTest`.
