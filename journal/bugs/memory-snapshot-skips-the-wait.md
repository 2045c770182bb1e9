# A restored memory snapshot of a stopped site skips the wait for absent voters

Status: open

Found by reading the project's records at e16199f4.

Symptom: a machine's memory and disk are put back to a moment when its site was stopped. Started within 5 minutes by its clock, the site forms a
majority at once with a site that also lacks the later commits, instead of waiting 10 s for their holder. The holder keeps them in `data/discarded`.

Cause: the volatile watermark returns with the disk, and vouches for it.

Fix: none. Reboot such a machine, or delete `/dev/shm/ordo-watermark-*`, before the site starts.

Failed attempts: none was built. Every input of that start equals that of an ordinary restart, so only a wait at each restart would cover it, and that
[stops commits for 10 s](restart-beside-absent-voter-stalls-commits.md).

Cost: none.

Test: `VolatileWatermarkTest.siteOnRestoredMemorySnapshotWaitsForAbsentHolder`, which is expected to fail.
