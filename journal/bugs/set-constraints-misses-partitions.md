# SET CONSTRAINTS with a name missed the partitions

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: a swap of seats got 23505 although its constraint was deferred.

Cause: the mode was set only for the constraints with that name and schema.

Fix: it is also set for their copies at all levels.

Cost: none.

Test: `partition_changes.sql` in `ScriptedComparisonTest`.
