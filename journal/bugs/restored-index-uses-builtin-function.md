# A restored index used the built-in `unaccent` in place of the user's

Status: fixed

Found by the independent test of upgrades at e16199f4.

Symptom: after `pg_dump` and `psql`, an index on a routine that calls the user's `unaccent` missed rows and accepted duplicates.

Cause: a user's routine took precedence only if the search path had its schema, and a restore's path is empty.

Fix: from cluster version 6, a quoted body without its own `search_path` also finds such a routine in its own schema and in `public`. If another ordinary role owns it, the call
gets 42725, because a caller with an empty path has not agreed to run that role's code.

Failed attempts: none.

Cost: that 42725. An index that 0.4.0 has restored in this way stays wrong until it is created again; the changelog has the query.

Test: `HiddenRoutineTest.bodyKeepsTheUsersRoutineUnderAnEmptySearchPath`, and the two tests after it.
