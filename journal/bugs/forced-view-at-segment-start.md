# A forced view at the start of an archive file blocked every restore

Status: fixed

Found by the independent test of operations at 98b4f52. 13a8d40 does not have it.

Symptom: a survivor was started for `recover-majority`, and later began another archive file. Every restore from an earlier backup was then refused,
although the archive was complete.

Cause: `ArchiveHistory` searched only the last file of each generation for forced views.

Fix: it also searches the first one.

Failed attempts: none.

Cost: a restore reads one more file for each site and forced view.

Test: `ArchiveTest.findsAForcedViewThatStartsASegment`.
