# A restore refused a trigger on a table with a generated column

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: a BEFORE trigger with `WHEN (OLD.* IS DISTINCT FROM NEW.*)` worked at the source, and got 42P17. No release had the bug.

Cause: [CREATE TRIGGER refuses it](invalid-statements-accepted.md), but it can predate the column or that check.

Fix: it is accepted under the empty search path of a restore.

Cost: any session with an empty search path can create such a trigger. PostgreSQL refuses it in a restore too.

Test: `RestoreOrderTest.triggerFromBeforeAGeneratedColumnIsRestored`.
