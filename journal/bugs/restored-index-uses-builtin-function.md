# A restored index used the built-in `unaccent` in place of the user's

Status: fixed for a restore, and for routines in `public`. Open for writers with different search paths, if the routines are in another schema

Found by the independent test of upgrades at e16199f4.

Symptom: after `pg_dump` and `psql`, an index on a routine that calls the user's `unaccent` missed rows and accepted duplicates.

Cause: a user's routine took precedence only if the search path had its schema, and a restore's path is empty.

Fix: from cluster version 6, a quoted body in `public` without its own `search_path` also finds such a routine of `public`, if its owner or an administrator owns it. Under an empty path, another matching routine
of the body's schema or of `public` gives 42725. The finalization outdates the indexes of bodies with such a neighbour, and their rebuild repairs those that 0.4.0 has restored.

Failed attempts: the first fix also chose a routine of `public`, under any path, and rebuilt nothing. The independent test of the fixes at f71e3835 showed that the finalization then
changed the keys of an index that had always used the built-in function.
The second chose the neighbour in every schema. That [changed partition keys](finalization-changes-call-in-partition-key.md), and results that had been PostgreSQL's.

Still open: outside `public`, a writer whose path lacks the schema gets the built-in function, as in PostgreSQL with the extension. The catalog does not show which function the other writers use.

Cost: that rebuild, which an operator must start for a schema other than `public`, and that 42725, which PostgreSQL has as 42883.

Test: `HiddenRoutineTest`. `writersWithDifferentSearchPathsComputeTheSameKey` is expected to fail.
