# A restored dump lacked a table whose CHECK names a row type

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: the table was created before the one whose row type it names, and so was missing with its rows.

Cause: `pg_depend` had no rows for row types.

Fix: `DependencyCatalogs` lists them.

Cost: none known.

Test: `RestoreOrderTest.checkDependsOnTheTableWhoseRowTypeItNames`.
