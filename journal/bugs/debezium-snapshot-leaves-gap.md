# Debezium misses commits if it takes its snapshot with an existing slot

Status: fixed

Found by the independent test of clients at 36ccae7. 13a8d40 has it too.

Symptom: after a restart during its first snapshot, or with a slot that an operator had created, the consumer lacked 6 to 26 acknowledged rows.

Cause: Debezium then queries the catalog, reads `pg_current_wal_lsn()`, reads the tables, and streams from that position. The first query fixed the snapshot, but the function gave the latest position.

Fix: the function moves the snapshot to the latest state if the reads so far allow it, and gives the snapshot's position.

Failed attempts: at first, a query of `pg_replication_slots` got that position too, and showed a negative lag; it now gets the latest one. Cost: elsewhere the position stays fixed in a transaction whose snapshot cannot move, such as a read-only one.

Test: `ConsumerSnapshotTest.transactionSeesEveryCommitBeforeItsPosition`.
