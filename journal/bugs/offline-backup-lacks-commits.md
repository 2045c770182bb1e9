# The backup of a crashed site lacked acknowledged commits

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: `ordo backup --config` succeeded with the state of the last flush.

Cause: it copied the store and ignored the log.

Fix: `LogReplay` reads the log without writing to it, and applies it to the copy through its last commit. The watermark is only a lower
bound of what was acknowledged, so it is not used. A damaged log, or a crashed replica, is an error unless `--stale` is given.

Cost: the backup can hold a transaction that was in flight at the crash, and that the other sites did not commit.

Test: `OfflineSiteTest.backupHasTheCommitsOfTheLogOrFails`, and `ReplicaTest`.
