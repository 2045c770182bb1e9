# A point-in-time restore on a full disk omitted the archive

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: `ordo restore --to-time` exited with 0, at the backup's own seqno.

Cause: [the same ignored flush](offline-backup-on-full-disk-lacks-commits.md).

Fix: the same.

Cost: on a full disk, the restore fails at once instead of waiting for space.

Test: `OfflineStoreTest.closeReportsAFailedFlush`.
