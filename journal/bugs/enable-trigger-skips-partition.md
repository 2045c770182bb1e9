# ENABLE TRIGGER skipped a partition

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: a trigger that was disabled in one partition stayed so after ENABLE TRIGGER on the parent. A rename enabled it.

Cause: a copy was replaced whole if the parent's trigger had changed, and left alone otherwise.

Fix: ENABLE and DISABLE set the state of every copy, and a rename keeps it.

Cost: none known.

Test: `partition_changes.sql` in `ScriptedComparisonTest`.
