# One standby's full disk aborted every migration

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: CREATE INDEX got 40001, although all voters were healthy.

Cause: a migration passed over [only a replica's](full-replica-aborts-migrations.md) report of an I/O error.

Fix: it passes over that of any member without a vote.

Failed attempts: none.

Cost: that standby stops at the commit until its disk can take the output, and cannot take over meanwhile. If it never can, drop the index and delete the standby's store.

Test: `SpillDiskFailureTest.migrationCommitsBesideStandbyThatCannotWriteIt`.
