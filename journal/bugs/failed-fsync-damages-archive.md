# A failed fsync damaged the archive

Status: fixed

Found by: the third audit; the review of the records at 13a8d40 found it without a test.

Symptom: after the failure, the archive's last file could be read, but lacked pages on the disk.

Cause: Linux marks such pages as clean, so a second fsync does not write them.

Fix: the archiver writes that file again before it continues.

Cost: at each start and after each error, the archiver writes and syncs its last file again.

Test: `ArchiveTest.writesTheLastSegmentAgainBeforeItContinues`. It checks the second write; it cannot make the kernel lose pages.
