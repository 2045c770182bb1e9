# A routine with its own search path reported that of its caller

Status: fixed

Found by a review of the fixes at 71122c50. Release 0.4.0 has it too.

Symptom: `current_setting('search_path')` in a function with `SET search_path` returned the session's value.

Cause: the function's path is a field of `Execution`, and the site answered from the session's settings.

Fix: from cluster version 6 on, `Execution` answers for that setting while it has its own path.

Cost: none.

Test: `RoutineSettingTest`.
