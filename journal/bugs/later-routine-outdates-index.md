# A later routine took the call of a body that an index used

Status: fixed

Found by the independent test of the fixes at bfa76281. No release has it.

Symptom: With an empty search path, CREATE FUNCTION `f(int)` silently took a body's call of `f(bigint)`. So did a new `s.upper` for a call of that name.
An index on the body's function kept its keys, so queries missed rows and a unique index accepted a duplicate.

Cause: The fixes for [built-in names](restored-body-calls-built-in-function.md) and [overloads](restore-refuses-overload-after-body.md) in a dump
let any later routine of the owner take such a call. One overload that was newer than the body sufficed, even if the body did not call it.

Fix: The called overload itself must be newer. Both cases get 0A000 if an index, a generated column or a check of a table with rows may call the
body, also through other routines. A dump creates its routines before it loads rows.

Failed attempts: none.

Cost: Indirect calls are found by name, so a routine that only mentions the name can cause the refusal.

Test: `StoredNamesTest.laterRoutineCannotChangeAResultThatATableHasStored` and `laterOverloadsDoNotChangeABody`. Since [bodies are
bound](../decisions/stored-bound-trees.md), the later routine is accepted and takes no call.
