# ADD PRIMARY KEY on wide rows exhausted the heap of every site

Status: fixed

Found by: the independent stress test at e16199f4.

Symptom: a primary key on 250 rows of 2 MB ended all three sites with `OutOfMemoryError`, with a heap of 600 MB.

Cause: each merging thread held one block of every sorted run, and a block has at least one row. A run had two rows, so each thread held half of the table.

Fix: a large entry is a block by itself, and the merge orders the runs by the first keys in the block index. It reads a block only when that block has the next
entry, and drops it after its last.

Test: `EntrySorterTest.mergeReadsALargeEntryOnlyWhenItIsNext`.
