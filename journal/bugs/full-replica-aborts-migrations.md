# One replica's full disk aborted every migration

Status: fixed

Found by the independent test of operations at 71122c50.

Symptom: CREATE INDEX got 40001 after 30 to 52 s of repeated builds, although all sites were healthy.

Cause: only [large transactions](full-disk-aborts-large-transactions.md) passed over a report of an I/O error.

Fix: migrations do so too, for a replica or a site, as long as the running others are a majority.

Failed attempts: none.

Cost: that replica or site stops at the commit, and computes the build once its disk works.

Test: `ReplicaDiskFaultTest.migrationCommitsBesideReplicaThatCannotWriteIt`.
