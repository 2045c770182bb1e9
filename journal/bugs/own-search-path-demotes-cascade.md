# A cascade ran as its caller although its trigger function had its own search_path

Status: fixed

Found by the independent test of locks and referential actions at 88b00d9f. No release has it.

Symptom: a trigger function with `SET search_path = core` wrote `history`. If the caller's path selected its own `history`, the cascade ran as the caller, and got 42501.

Cause: the names of such a routine counted for the choice of the action's role, although the caller's path cannot reach them.

Fix: only routines without their own path count. The guard at each resolution still refuses a namesake that is reached otherwise, such as through a parameter's default.

Failed attempts: none.

Cost: none. A routine without a path still counts, even if only a routine with one calls it.

Test: `ActionSearchPathTest.triggerWithItsOwnPathRunsAsTheOwnerBesideANamesake`.
