# A second power loss tears the records that a start writes again

Status: fixed

Found by reading the log's recovery.

Symptom: a power loss during the start after another could destroy a site's last acknowledged records.

Cause: the sync mark trails by one group, and a start writes the records beyond it again, in case their fsync had failed. That write was in place.

Fix: `TailRewrite` first saves them in `log/tail-copy`. The next start completes an interrupted rewrite from it.

Failed attempts: comparing the records with a direct read, and writing only the missing ones, was dropped. Some file systems lack `O_DIRECT`, and it also sees a device's volatile cache.

Cost: two more syncs at such a start.

Test: `TornPageTest.keepsSyncedRecordsWhenTheirRewriteIsTorn`.
