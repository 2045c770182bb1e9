# A restore refuses an overload if another one precedes its caller

Status: fixed

Found by the independent test of the fixes at cc37024a. 13a8d40 restored this dump.

Symptom: a dependency makes `pg_dump` write `f(bigint)`, then a `RETURN` body that calls `f(1)`, and then `f(integer)`. The last gets 0A000, and `pg_restore`
exits with 1. If that is ignored, the body calls `f(bigint)`. Move the overload before the body with `pg_restore --use-list`.

Cause: `pg_depend` lacks the calls of a body, so the dump does not order them. `StoredDefinitionGuard` cannot tell this sequence from a migration whose
new overload would silently capture a call.

Fix: `pg_depend` lists what a body calls, so a dump has the right order, and no overload is refused. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: a wider rule for restores [let migrations capture calls](later-routine-outdates-index.md).

Cost: none.

Test: `StoredNamesTest`.
