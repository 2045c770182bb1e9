# A replay over deleted rows stalls all sites

Status: fixed

Found by the independent test of access and limits at 13a8d40.

Symptom: No commit for 13 to 19 s.

Cause: Each of 150 scans of one replay passed 400,000 deletion markers. They differ between sites, so no budget may count
them.

Fix: `EmptyRanges` records long runs of deleted entries for each base snapshot, and later scans seek past them. The first
scan still passes them.

Failed attempts: none.

Cost: none.

Test: `DeletedEntryScanTest.readsDeletionMarkersOncePerSnapshot`.
