# A %ROWTYPE variable lost fields after DDL

Status: fixed

Found by the test of the fixes for SQL.

Symptom: a field was NULL after an undone DROP COLUMN, and had another value after its table was created again.

Cause: the conversion discarded the old value, and matched column ids across tables.

Fix: `RowVariables` keeps the original value, and matches the columns of another table by name.

Cost: none.

Test: `RowVariablesTest`.
