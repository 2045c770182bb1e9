# Many old snapshots beside large commits exhausted a small heap

Status: fixed

Found by the reproduction of a lead of the independent test of large transactions, at 71e3321.

Symptom: a site with a budget of 1 GB exited with OutOfMemoryError in 3 of 6 runs of 70 s. It had 100 open read-only transactions, while five
clients committed 5 to 90 MB at a time.

Cause: old snapshots kept four generations in the heap if each was just below the bound on all of them. They pinned 146 MB against a bound of 51 MB.

Fix: `LayerReclaimer` moves a snapshot's generations to files if they take over a quarter of that bound, and would exceed it. If they cannot
move, the snapshot expires, unless the newer ones pin less than that quarter. `HeapBudget` counts all pinned generations when it decides whether
open transactions must make room for a large commit.

Failed attempts: expiring it only once the newer ones exceeded the whole bound left 118 MB pinned, and the site still crashed. Without the change
to `HeapBudget`, it crashed in 1 of 5 runs.

Cost: once the files have reached [their limit](../../docs/internals/storage.md), snapshots that pin large commits expire sooner, with 40001. That can hit
a young transaction, since the older ones have used up the files. On a small heap, large open transactions get 53200 sooner. The
[bound on the heap](concurrent-large-transactions-exhaust-heap.md) remains an estimate.

Test: `RocksStoreTest.boundsTheMediumEntriesThatSnapshotsPin`, `TransactionEvictionTest`.
