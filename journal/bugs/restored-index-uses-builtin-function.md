# A restored index used the built-in `unaccent` in place of the user's

Status: fixed

Found by the independent test of upgrades at e16199f4.

Symptom: after `pg_dump` and `psql`, an index on a routine that calls the user's `unaccent` missed rows and accepted duplicates.

Cause: a user's routine took precedence only if the search path had its schema, and a restore's path is empty.

Fix: from cluster version 6, a quoted body without its own `search_path` also finds such a routine in its own schema, if its owner or an administrator owns it. The
finalization rebuilds the indexes of such bodies, which also repairs those that 0.4.0 has restored. Under an empty path, another namesake in that schema or in `public` gives 42725.

Failed attempts: the first fix also chose a routine of `public`, under any path, and rebuilt nothing. The independent test of the fixes at f71e3835 showed that the finalization then
changed the keys of an index that had always used the built-in function.

Cost: that rebuild, and that 42725, which PostgreSQL has as 42883.

Test: `HiddenRoutineTest`.
