# ATTACH PARTITION committed beside a new partition for its rows, and a restarted site diverged

Status: fixed

Found by: the independent test of the transaction core at e16199f4.

Symptom: a block attached a table of over 1,000 rows below a default partition, while another session created a partition of the top table for the same keys.
Both committed: queries missed the rows, and a primary key took duplicates. A site that computed the build after a restart aborted the commit, and diverged. A
block that created a subpartition and inserted into it misplaced its row likewise, at any size.

Cause: each site computes a build with its catalog of that moment, which is sound only if the transaction conflicts with every change of what the build reads.
The transaction had looked up neither the ancestors, nor the siblings of a default partition among them, nor the functions in their keys.

Fix: `Partitions.lookUpBounds` looks those up for each new or attached partition, and `BuildDependencies` all that a build can read. Both run at the origin, so
they also hold before the finalization.

Failed attempts: looking up each word of a routine's body as a relation too. That only added conflicts, since a routine that names a relation, found or not,
already ends the build.

Test: `BuildDependenciesTest`.
