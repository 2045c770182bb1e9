# A backup after a second forced recovery is not rolled forward from a shared archive

Status: open; the restore now names the cause and the workaround

Found by the independent test of the recovery fixes at bfa76281.

Symptom: `recover-majority` was run at two sites in turn, and a backup was taken at the second. A restore of it from their shared archive failed with
"the archive does not continue this backup" or "damaged or incomplete". It gave no wrong rows.

Cause: `ArchiveReader` [refused only the seqno of the fork](restore-after-second-forced-recovery.md). After it, the reader took the abandoned site's entries,
which only their payload counters rejected.

Fix: partial. After a fork, the reader refuses each seqno at which two archives differ, and asks for the subdirectories of one history. It does not choose by the backup:
both histories have the same view numbers, so that needs a trial replay of each archive, which was not attempted.

Cost: the operator must name the subdirectories, even where the reader took the right archive by chance. After a fork, a restore reads every site's archive.

Tests: `ArchiveTest.refusesTwoHistoriesAfterTheirFork`, and `followsTheSecondHistoryFromABackupAfterTheFork`, which is expected to fail.
