# Open read-only transactions beside large commits crashed a majority

Status: fixed

Found by the independent test of the core at 36ccae7.

Symptom: One client inserted 100 MB at a time, and a reader stayed open at two sites after each commit. Both ran out of heap.

Cause: `LayerReclaimer` spilled none of the newest four pinned generations, whatever their size.

Fix: A generation that alone exceeds the bound is spilled at once, and [the heap budget](concurrent-large-transactions-exhaust-heap.md)
counts the rest.

Failed attempts: none.

Cost: Once the spill files have the size of the heap, older snapshots of such commits expire (40001).

Test: `RocksStoreTest.spillsOneLargeEntryThatASnapshotPins` and `countsAPinnedEntryThatCannotBeSpilled`.
