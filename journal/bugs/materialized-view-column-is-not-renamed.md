# ALTER TABLE refused to rename a column of a materialized view

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: 42809.

Cause: every action required a plain table.

Fix: RENAME COLUMN also takes a materialized view.

Cost: none.

Test: `partition_changes.sql` in `ScriptedComparisonTest`.
