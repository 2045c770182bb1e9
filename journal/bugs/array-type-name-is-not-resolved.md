# `regtype` does not resolve an array type's name

Status: fixed

Found by the independent test of clients at 36ccae7. 13a8d40 has it too.

Symptom: TypeORM could not load a schema with an enum array, because `'"public"."_state"'::regtype` got 42704.

Cause: pg_type shows that name, but the lookup knew only `state[]`.

Fix: the lookup accepts both. Failed attempts: none. Cost: none.

Test: the end of `comparison/query_forms.sql`.
