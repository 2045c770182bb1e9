# A replica that copies from a site of 0.4.0 keeps a needless backup

Status: open

Found by a review of the known issues at da82c549.

Symptom: the replica returns behind trimmed logs, and a site has restarted meanwhile. It logs that the sites may have lost commits, and keeps its store. Without room for two stores, it never becomes current.

Cause: 0.4.0 sends no [history of views](returning-holder-drops-lost-commits.md), and a site's payload counter restarts with its run. So that checkpoint looks the same whether or not it has the replica's last entries.

Fix: none. Delete the backup, or the replica's `data/store` before its start.

Failed attempts: none was built. Trusting such a checkpoint brings back the loss of the only copy of a commit, and the donor's release cannot change. Nothing else in it is a proof: its digest
covers only its last seqno, and a lease's time or a replica's row can be later than the replica's in a history that lacks its last entries.
Trying the donors of this release first would help during a rolling upgrade, but not while all sites run 0.4.0. It was not built.

Cost: none.

Test: `ReplicaTransferTest.replacesItsStoreWithACheckpointOfThePreviousRelease` is expected to fail.
