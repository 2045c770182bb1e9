# DROP TABLE of a large table stalls write-behind

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: All updates got 53000 for up to 21 s.

Cause: `TreeCursor` read every row under a range tombstone, on the write-behind thread.

Fix: It seeks past the part of each file that a newer tombstone covers. A file that also has rows newer than the tombstone needed
[another fix](compacted-range-deletion-is-scanned.md).

Failed attempts: none.

Cost: none.

Test: `DeletedEntryScanTest.seeksPastRangeTombstone`, and its comparison with a model.
