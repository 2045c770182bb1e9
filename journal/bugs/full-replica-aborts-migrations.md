# One replica's full disk aborted every migration

Status: fixed

Found by the independent test of operations at 71122c50.

Symptom: CREATE INDEX got 40001 after 30 to 52 s of repeated builds, although all sites were healthy.

Cause: only [large transactions](full-disk-aborts-large-transactions.md) passed over a report of an I/O error.

Fix: migrations do so too, for a replica.

Failed attempts: the first version also passed over a minority of sites. An independent test showed that an index which did not fit on a healthy site then kept that site down, also after DROP INDEX.

Cost: that replica stops at the commit until its disk can take the output. If it never can, drop the index and delete the replica's store.

Tests: `ReplicaDiskFaultTest.migrationCommitsBesideReplicaThatCannotWriteIt` and `SpillDiskFailureTest.migrationAbortsIfOneSiteCannotWriteIt`.
