# Dropping a partition aborted the sales of other partitions

Status: fixed

Found by: the independent test of a shop's work at e16199f4.

Symptom: a partitioned table had a deferred foreign key. Dropping or creating a partition gave 40001 to each open transaction that had written the referenced
table.

Cause: the partition's copy of the key counted as a new or removed rule for the writers of the referenced table, although they search the partitioned table.

Fix: from cluster version 6, the inherited keys of a new or dropped partition invalidate nothing. A writer that has searched for children still conflicts with a
new partition, like any query.

Test: `BuildDependenciesTest.changeOfAPartitionWithAForeignKeyAbortsOnlyTheWritersThatItAffects`.
