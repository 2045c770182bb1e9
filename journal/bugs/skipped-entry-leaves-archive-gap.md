# A skipped entry left a gap in an archive that was behind

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: no later point in time could be restored from an earlier backup.

Cause: the log on disk hid every entry with a vote, so the archiver took it as not retained.

Fix: it returns an entry whose skip is recorded, without its messages.

Cost: the archive does not hold the skipped entry's messages.

Test: `ApplyPipelineTest.archiveReadsASkippedEntryFromTheLogWithoutItsMessages`.
