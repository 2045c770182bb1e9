# A backup of a site without rows verified

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: `ordo backup --stale` of an emptied site succeeded, and the restored cluster did not start.

Cause: `Backup.create` accepted a store at seqno 0.

Fix: it refuses one.

Cost: none known. The refused backup could not be restored.

Test: `OfflineSiteTest.refusesABackupOfAStoreWithoutRows`.
