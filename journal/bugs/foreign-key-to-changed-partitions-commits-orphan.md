# A foreign key to a partitioned table committed with an orphan

Status: fixed

Found by: the independent test of the transaction core at e16199f4.

Symptom: a block removed rows or a partition of a partitioned table, and then added a foreign key to it from a table of up to 1,000 rows. Another session
inserted a row with a removed key. Both committed, and the key was valid.

Cause: the commit checks concurrent rows against the state before the transaction's own writes, unless the transaction has changed the parent. That test looked
at the partitioned table's own storage, which is empty.

Fix: `BackfillScans` and `NewMembers` look at all partitions. The scan of the child then stays in the read set.

Test: `BuildDependenciesTest.foreignKeyToAChangedPartitionedTableConflictsWithANewChild`.
