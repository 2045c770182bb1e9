# Three invalid statements gave a misleading result

Status: fixed

Found by PostgreSQL's regression suite at 784a217.

Symptom: a call that fits two routines through a default ran the older one. A BEFORE trigger's condition saw a generated
column as null. `lastval()` answered for a dropped sequence.

Cause: the checks were missing.

Fix: they raise 42725, 42P17 and 55000. A stored call keeps its routine, and an existing trigger stays.

Cost: such calls and triggers, also in dumps, must be corrected.

Test: `SessionValuesTest` and `side_effects.sql` in `ScriptedComparisonTest`.
