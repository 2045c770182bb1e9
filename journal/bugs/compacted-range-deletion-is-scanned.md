# A scan reads the rows of a dropped table once a compaction has run

Status: open

Found by [the review of changed tests](../measurements/fault-test-review.md#tests-that-changed-before-040) at e16199f4. It was shown on the store alone, not on a running site.

Symptom: while an older snapshot retains the rows under a range deletion, a scan of that range reads 91% of their bytes after a compaction, instead of under 25%.
Its result is correct. Such a scan [has stalled write-behind](drop-table-stalls-write-behind.md).

Cause: `TreeCursor` skips only a file whose rows are all older than the tombstone. A compaction puts the deleted rows and a later row into one file.
76fbf564 disabled compactions in the test of that fix.

Fix: none yet.

Failed attempts: none.

Test: `DeletedEntryScanTest.seeksPastRangeTombstoneAfterACompaction`, which is expected to fail.
