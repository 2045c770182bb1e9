# After one failure, scheduled backups needed the space of a full copy

Status: fixed

Found by a review of the code at 71122c50. It was shown in a test, not on a running site.

Symptom: on a disk that had room only for the changed files, no later backup succeeded until a restart.

Cause: the failure may have been a damaged shared file or a lack of hard links, so each further attempt shared nothing.

Fix: such an attempt reads each shared file back first, and copies only those that are damaged or cannot be linked.

Failed attempts: none.

Cost: that attempt reads the shared files twice.

Test: `BackupSeriesTest.sharesIntactFilesAfterAFailure` and `copiesAllFilesAfterSharedOneWasDamaged`.
