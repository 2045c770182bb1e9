# A RETURN body reached a SECURITY DEFINER function without USAGE

Status: fixed

Found by: the independent test of the fixes at d4e686d. No release had the bug.

Symptom: any role ran such a function through the parameter default of another one in its schema.

Cause: [the fix of a restore](restore-omits-unique-index.md) let a body call the other function, whose defaults need no USAGE.

Fix: a routine whose defaults name an object needs USAGE again.

Cost: a body calls such a routine only if its caller or its owner has USAGE on that schema. A restore grants USAGE last.

Test: `RestoreOrderTest.standardBodyNeedsUsageOnlyWhenItIsCreated`. Since [bodies are bound](../decisions/stored-bound-trees.md), the creator needs USAGE and
the caller does not, as in PostgreSQL.
