# A data-only dump under SET EXPRESSION ... NOT VALID did not restore

Status: fixed

Found by: the independent test of the fixes at 0216089. No release had the bug.

Symptom: its COPY got 42P10 once the schema had the expression, and `pg_restore --clean` failed at a DROP TRIGGER.

Cause: [the fix of the lost values](dump-loses-values-under-unvalidated-expression.md) makes a dump name the column, and a trigger that
does not exist.

Fix: under a restore's empty search path, the table's owner can COPY into a generated column. Dropping that trigger does nothing.

Cost: with an empty search path, a table's owner can store values that the expression would not give.

Test: `RestoreOrderTest.ownerRestoresDumpedValuesIntoATableThatHasTheExpression` and `cleanRestoreDropsTheTriggerThatStandsForAnExpression`.
