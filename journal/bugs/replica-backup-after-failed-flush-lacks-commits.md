# A replica's backup lacked commits after a stop on a full disk

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: the offline backup succeeded with none of the last 100,000 rows.

Cause: the stop deleted the `unflushed` marker although [its final flush had failed](offline-backup-on-full-disk-lacks-commits.md).

Fix: the marker stays unless the published state is stored, so the backup is refused.

Cost: the offline backup of such a replica needs `--stale`, until the replica has run and stopped cleanly again.

Test: `ReplicaShutdownTest`.
