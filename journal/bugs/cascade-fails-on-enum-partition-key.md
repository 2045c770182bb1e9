# CASCADE failed on a table that is partitioned by an enum

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: 42P16 from DROP SCHEMA or DROP TYPE.

Cause: the key's column was to be dropped, instead of the table.

Fix: the table depends on the types of its key, as in PostgreSQL.

Cost: none.

Test: `partition_changes.sql` in `ScriptedComparisonTest`.
