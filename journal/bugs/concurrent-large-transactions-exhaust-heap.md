# Concurrent large transactions exhausted a small heap

Status: fixed

Found by: a stress test of [the fix of their stalls](concurrent-large-transactions-stall-sales.md). 784a217 has it too.

Symptom: three clients kept inserting 50 to 115 MB at a time at a site with a budget of 1 GB, which exited with OutOfMemoryError within a
minute. So did a site with two idle transactions of 100 MB when another site committed 130 MB.

Cause: open transactions, staged chunks, the entry being applied, unwritten rows and pinned generations had separate bounds, which added
up to more than the heap. A written generation also stayed until the next publication, and the newest pinned ones had no bound.
Closed snapshots retained theirs, and ZGC rounds a row of over 1 MiB up to whole pages (`HeapPadding`).

Fix: `HeapBudget` bounds their sum. A large transaction waits before it grows beyond it. Before a chunk or its commit, the apply thread
drops the staged chunks, waits for the store, and at last fails the large open transactions. Large pinned generations move to files at
once, sent chunks leave their reservation, and an origin puts no two large commits into one entry.

Failed attempts: a wait for the store's write pressure alone crashed in 2 of 2 runs. Limits of 75% and of 59% of a heap of 410 MB crashed
too: caches and buffers take 110 MB of it.

Cost: on a small heap, a transaction of over 1 MiB can wait for up to 20 s at a time, and then gets 53200. An idle one can lose its
connection. While the apply thread waits for the store, the site's lease can lapse. One transaction of a million small rows could
alone exhaust that heap, so it now admits about 700,000. The limit hardly changes from a budget of 2 GB.

The sizes are estimates, and the apply thread goes on after 20 s, so the bound is not proven. Under six writers of the largest
transactions on saturated cores, the live heap reached about 300 of 410 MB, with some 25006 and 40003.

Test: `SiteMemoryTest`, `HeapLimitTest.keepsTwoMediumCommitsOutOfOneEntry`, `TransactionEvictionTest`, `UnwrittenRowsTest`, `RocksStoreTest.spillsOneLargeEntryThatASnapshotPins`.
