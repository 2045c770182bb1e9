# Debezium delivered NULL as 'NULL' or false

Status: fixed

Found by: the independent test of clients at 36ccae7.

Symptom: it replaced each NULL of a column with `DEFAULT NULL`, and misread `boolean DEFAULT 'yes'` and `CAST('n' AS varchar)`.

Cause: `pg_get_expr` showed the author's text, and Debezium parses only PostgreSQL's forms.

Fix: `ConstantDefaults` prints `NULL::type`, `true` and `'n'::type`. As in PostgreSQL, a type without a modifier shows no NULL default.

Cost: the catalogs show these defaults in another text than their author's and than 0.2.0 did.

Test: `ColumnDefaultTest.constantDefaultsAreShownAsTypedLiterals`.
