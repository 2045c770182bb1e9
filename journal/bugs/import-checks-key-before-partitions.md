# An import checked a foreign key before the referenced partitions were loaded

Status: fixed

Found by the independent test of the operator's tools at e16199f4.

Symptom: a false 23503 if the referencing table came first.

Cause: the check was deferred only if the referenced table itself was among the remaining sources.

Fix: its ancestors and partitions count too.

Cost: none.

Test: `PartitionImportTest.referencingTableMayPrecedeThePartitions`.
