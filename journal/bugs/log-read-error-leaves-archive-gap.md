# One read error of the log left a gap in the archive

Status: fixed

Found by a review of the code at 71122c50. It was shown in a test, not on a running site.

Symptom: an archiver that was behind skipped to the end of the log after one failed read.

Cause: a failed read looked like an entry that the log no longer retains.

Fix: while the log retains the entry, the archiver reports a failure and reads again every 5 s, for two minutes.

Failed attempts: none.

Cost: after permanent damage, the gap is two minutes longer.

Test: `ArchiveTest.leavesNoGapAfterATransientReadErrorOfTheLog`.
