# pg_dump omits the stored values under SET EXPRESSION ... NOT VALID

Status: open

Found by: the second independent test of operations at 13a8d40.

Symptom: a restore computes the column for all rows, so older rows that held other values change without an error. `ordo backup` keeps them.

Cause: the catalogs show an ordinary generated column, which pg_dump leaves out of its COPY.

Fix: none yet. It needs a way to make pg_dump write the expression after the rows.

Rejected: showing it as an ordinary column (reasoned, not built). The dump would then silently lose the expression, and a subscriber's
initial copy would ask for a column that the stream does not send.

Test: `RestoreOrderTest.dumpedColumnsHaveTheValuesFromBeforeAnUnvalidatedExpression`, which is expected to fail.
