# MERGE skips a partition's UPDATE OF trigger that it fires on a plain table

Status: fixed

Found by the comparison of the SQL scripts on partitioned tables at 71122c50.

Symptom: a trigger `AFTER UPDATE OF note` did not fire for a partition's row if only another clause of the MERGE assigned `note`. PostgreSQL fires it, and so did a table without partitions.

Cause: the triggers of a partition were selected again, by the columns of the one clause.

Fix: the assignments carry the columns of all clauses, from cluster version 6 on.

Cost: none.

Test: `PartitionedScriptTest`, script `merge`. `FrozenReplayTest` has the earlier result in `merge_trigger_on_partition`.
