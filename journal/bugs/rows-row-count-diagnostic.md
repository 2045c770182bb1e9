# ROW_COUNT was wrong

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: it was 1 after EXECUTE ... INTO, and 0 after CREATE TABLE AS.

Cause: EXECUTE stopped at the first row, and the result of DDL had no count.

Fix: EXECUTE reads all rows, and the result of CREATE TABLE AS has its count.

Cost: EXECUTE ... INTO runs its query to the end, as in PostgreSQL.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
