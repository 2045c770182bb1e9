# Two backups that ended together could tear the record of the last backup

Status: fixed

Found by a review of scheduled backups at d8342b12.

Symptom: a read of `last-backup` beside two writers found no backup. Only the status uses that file.

Cause: the writers shared one temporary file, so one could install the other's incomplete content.

Fix: `LastBackupFile.recordBackup` is synchronized.

Failed attempts: none.

Cost: none.

Test: `LastBackupFileTest`.
