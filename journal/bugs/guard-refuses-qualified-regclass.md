# The guard of search_path refused triggers that had selected their table themselves

Status: fixed

Found by the independent test of access control. It was a regression of [the check at each resolution](computed-name-hides-substituted-table.md), and no release has it.

Symptom: with a schema for each tenant, a cascade got 42501 if its trigger formatted a qualified `regclass`, had the same `SET search_path` as the caller's function, or was `SECURITY DEFINER`.

Cause: `regclass` printed the unqualified name, which the guard then refused. The guard compared paths by value, and applied to a function whose role does not depend on the action.

Fix: a `regclass` whose unqualified name the guard would refuse prints with its schema. The guard ends in each call that has its own path, whatever its value.
It also ends in a `SECURITY DEFINER` trigger function that an action fires through no other routine, which would get the same role and path if the action ran as its caller.
One that the caller can reach only through the owner's code stays guarded, and so does all code of DDL.

Cost: in such an action, the text of that `regclass` has a schema where PostgreSQL omits it. An unqualified computed name in any other trigger still gets 42501.

Test: `ActionSearchPathTest.qualifiedRegclassPrintsANameThatResolves`, `triggerWithItsOwnPathOrRoleResolvesAComputedName` and `codeThatOnlyTheOwnerMayReachStaysGuarded`.
