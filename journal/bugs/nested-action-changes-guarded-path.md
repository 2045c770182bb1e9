# A caller's trigger in a nested cascade changed search_path unseen

Status: open for a view, default or policy of the caller

Found by the independent test of access control. Release 0.4.0 has no such guard.

Symptom: the owner's trigger deleted a row that the caller's table referenced. That table's trigger set `search_path`, and the owner's trigger then read the caller's `rates` with the owner's privileges.
So it did after `set_config` in the condition of a trigger that the caller had put on the owner's table.

Cause: [the guard](computed-name-hides-substituted-table.md) compared the role that changed the path only with that of the innermost action, which was the caller's own. A condition runs as the current role, whoever has written it.

Fix: each enclosing action or DDL statement keeps its own set of schemas, and a change counts for each one that runs as another role. A change where writes are forbidden, as in a trigger's condition, counts for all.

Cost: such a statement gets 42501, also if the owner's own condition or `STABLE` function has selected another role's namesake.

Still open: if the owner's code uses a view, default or policy of the caller, its built-in functions run as the owner, and so its `set_config` counts as the owner's.
No fix was built. Counting every `set_config` would refuse an owner's trigger that selects a tenant's schema, so a fix has to know which text contains the call.

Test: `ActionSearchPathTest.onlyTheOwnersNestedActionMaySelectANamesake` and `conditionOfTheCallersTriggerMayNotSelectANamesake`. `viewOfTheCallerMayNotSelectANamesake` is expected to fail.
