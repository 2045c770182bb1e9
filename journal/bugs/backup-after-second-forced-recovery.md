# A backup after a second forced recovery was not rolled forward from a shared archive

Status: fixed

Found by the independent test of the recovery fixes at bfa76281.

Symptom: `recover-majority` was run at two sites in turn, and a backup was taken at the second. A restore of it from their shared archive failed with
"the archive does not continue this backup" or "damaged or incomplete". It gave no wrong rows.

Cause: `ArchiveReader` [refused only the seqno of the fork](restore-after-second-forced-recovery.md). After it, the reader took the abandoned site's entries,
which only their payload counters rejected.

Fix: both histories have the same view numbers, but not the same payload counters. So `ArchiveReader.selectHistory` tries each site's subdirectory on the backup's
order state, and omits those that contradict it. Where the rest differ, as after a backup from before the fork, the reader refuses and asks for the subdirectories of one history.

Failed attempts: none.

Cost: after a forced recovery, a restore opens each site's archive once more.

Tests: `ArchiveTest.followsTheSecondHistoryFromABackupAfterTheFork` and `refusesTwoHistoriesAfterTheirFork`.
