# The backup of a crashed site was refused as damaged

Status: fixed

Found by: the independent test of operations at 13a8d40.

Symptom: `ordo backup --config` failed with "file is too short".

Cause: it copied and verified a table file that a flush or compaction had not finished.

Fix: it opens the copy first, which deletes the files that the store does not list.

Cost: the backup opens its copy once more.

Test: `OfflineSiteTest.backupOmitsAnUnfinishedTableFile`.
