# A restart ended the warning of an archive's gap

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: if the data disk was full when the archiver skipped entries, `ordo_archive_gap` was 0 after the next restart. A restore still refused the gap.

Cause: only the data directory recorded the gap, and a failure of that write was ignored.

Fix: the archiver writes the file `LAST-GAP` into the archive before it continues, and reads it at each start.

Failed attempts: none.

Cost: one file in the archive, which earlier releases ignore.

Test: `ArchiveTest.reportsAGapAfterARestartWithoutItsDataDirectory`.
