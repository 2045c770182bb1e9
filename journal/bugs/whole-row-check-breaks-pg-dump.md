# A CHECK on a whole row made pg_dump fail

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: `pg_constraint` raised an error for `CHECK (NOT contacts IS NULL)`.

Cause: `conkey` took the table's name for a column.

Fix: it shows 0, as PostgreSQL does.

Cost: none known.

Test: `RestoreOrderTest.checkOnTheWholeRowHasColumnNumberZero`.
