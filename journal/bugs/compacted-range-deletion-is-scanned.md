# A scan read the rows of a dropped table once a compaction had run

Status: fixed

Found by [the review of changed tests](../measurements/fault-test-review.md#tests-that-changed-before-040) at e16199f4. It was shown on the store alone, not on a running site.

Symptom: while an older snapshot retains the rows under a range deletion, a scan of that range reads 91% of their bytes after a compaction, instead of under 25%.
Its result is correct. Such a scan [has stalled write-behind](drop-table-stalls-write-behind.md).

Cause: `TreeCursor` skips only a file whose rows are all older than the tombstone. A compaction puts the deleted rows and a later row into one file.
76fbf564 disabled compactions in the test of that fix.

Fix: `UnwrittenRanges` remembers each deleted range while it has a tombstone, and the first and last key written to it since. A scan skips the rest of the range in every file.

Failed attempts: none.

Cost: one lookup for each 64 written rows. Deleted rows between two later rows of the range are still read, as are those deleted before a restart, until the next compaction.

Test: `DeletedEntryScanTest.seeksPastRangeTombstoneAfterACompaction`, and its comparison with a model.
