# pg_dump omitted the stored values under SET EXPRESSION ... NOT VALID

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: a restore computed the column for all rows, so older rows that held other values changed without an error.

Cause: the catalogs showed an ordinary generated column, which pg_dump leaves out of its COPY.

Fix: pg_dump's transaction, which is read-only and has set `synchronize_seqscans`, compares each generated column with its expression, as the
table's owner. `ExportView` shows a column that differs as an ordinary one, with a trigger whose definition is the `SET EXPRESSION`
statement. pg_dump writes that after the rows.

Rejected: a flag in the catalog, which the columns of 0.2.0 would lack; and failing the dump, which would stop dumps during each migration.

Cost: each dump, also of the schema alone, scans the tables with generated columns that its role may read. PostgreSQL restores the values of
a differing column, and reports an error for its expression.

Test: `RestoreOrderTest.dumpedColumnsHaveTheValuesFromBeforeAnUnvalidatedExpression`.
