# DROP CONSTRAINT CASCADE failed if a foreign key referred to a partition

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: 2BP01.

Cause: the copies of the key were dropped afterwards, without CASCADE.

Fix: the dependents of the copies count as the key's own.

Cost: none.

Test: `partition_changes.sql` in `ScriptedComparisonTest`.
