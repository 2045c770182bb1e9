# A replica that had missed a second forced recovery deleted the commits of the first

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: the replica returned behind a trimmed log, and replaced the only copy of those commits without a backup or a report.

Cause: two recoveries that know nothing of each other have the same generation and views, and the replica compared a checkpoint only if its view was later.

Fix: after a forced recovery, the replica keeps its store unless one run of a site is a member in both states. It also keeps it if a checkpoint at a later seqno has an earlier view or lacks a payload.

Failed attempts: none.

Cost: in a cluster that was ever recovered by force, a replica that needs a copy keeps a needless backup if all sites have restarted in its absence.

Test: `ReplicaTransferTest`.
