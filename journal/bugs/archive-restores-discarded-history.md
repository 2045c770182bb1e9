# A restore followed the history that recover-majority had discarded

Status: fixed

Found by: the independent test of operations at 13a8d40.

Symptom: the restore reported a verified state that lacked commits of the recovered cluster.

Cause: `ArchiveReader` selected entries by seqno alone, and the lost sites' archives carry their own matching digests.

Fix: `ArchiveHistory` first finds the forced views in all given archives, and the reader ignores what they have replaced. If a later
generation is archived without its start, the earlier entries are refused. A site that was ahead and has copied its rows archives the reused
seqnos again.

Cost: a restore first reads each site's last file, and the first entry of every file. Given only the lost sites' archives, it cannot know of
the recovery.

Test: `ArchiveTest.followsTheForcedView` and the two other tests of forced views.
