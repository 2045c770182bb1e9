# TRUNCATE needed the privilege on each partition

Status: fixed

Found by the independent test of access control at e16199f4.

Symptom: 42501 where PostgreSQL truncates.

Cause: the privilege was checked after the partitions had been listed.

Fix: it is checked on the named tables, and on those that CASCADE adds.

Cost: none.

Test: `PartitionPrivilegesTest`.
