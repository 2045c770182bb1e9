# A crashed replica's backup lacked commits after one more start

Status: fixed

Found by the independent test of operations at 71122c50.

Symptom: a replica crashed, started without reaching a site, and was stopped. Its offline backup succeeded with none of its 50 acknowledged rows.

Cause: the clean stop deleted the `unflushed` marker of the earlier run.

Fix: a run that finds the marker keeps it until it has been current.

Failed attempts: none.

Cost: such a backup needs `--stale`.

Test: `ReplicaDiskFaultTest.offlineBackupAfterACrashIsRefusedUntilARunHasCaughtUp`.
