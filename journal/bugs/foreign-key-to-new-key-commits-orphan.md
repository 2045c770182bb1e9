# A foreign key to a unique key of the same migration committed with orphans

Status: fixed

Found by: the independent test of the core, of release 0.4.0.

Symptom: a block added a unique key to a small table, and a foreign key to it from a large one. It committed beside the deletion of a referenced row.

Cause: the build of the foreign key found the parent in the transaction's own index entries. No recorded read used that index, so the scan that had filled it
left the read set.

Fix: a build records a read of each parent index.

Cost: such a block conflicts with the writers of the small table.

Test: `BuildDependenciesTest.foreignKeyToANewKeyOfASmallTableConflictsWithAChangeOfAParent`.
