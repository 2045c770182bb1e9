# A migration that exceeds a replica's heap ends it at each start

Status: open

Found by a review of the store and its copies at da82c549.

Symptom: a site with a heap of 1 GB committed a type change whose expression built a text of 8 million characters for each row. Its replica, with 120 MB, ended with `OutOfMemoryError` at each
start. Spilled transactions and migrations of rows of 3.8 MB did not end it.

Cause: each member computes a build itself, within limits that are the same for all heaps. `HeapShortageDetector` knows only the size of a commit's writes, so the replica does not copy the rows instead.

Fix: none. Raise the replica's `memory.budget`, or delete its `data/store`.

Failed attempts: none was built. The JVM ends at the error, so the next start cannot tell it from a kill. A copy after several such ends would also follow repeated kills.

Cost: none.

Test: `SmallReplicaTest` is expected to fail.
