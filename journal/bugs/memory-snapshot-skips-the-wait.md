# A restored memory snapshot of a stopped site skips the wait for absent voters

Status: open if a peer is unreachable exactly from the snapshot to its restore, and keeps running; otherwise fixed

Found by reading the project's records at e16199f4.

Symptom: a machine's memory and disk are put back to a moment when its site was stopped. Started within 5 minutes by its clock, the site forms a
majority at once with a site that also lacks the later commits, instead of waiting 10 s for their holder. The holder keeps them in `data/discarded`.

Cause: the volatile watermark returns with the disk, and vouches for it.

Fix: the watermark no longer suffices. `AbsentVoterWait` also needs a witness outside the machine: a peer that has received this site's acks since its own
start, and whose log reaches the site's recovered stable position. A later run of the site would have connected to such a peer, whose heartbeat then exposes the rollback.
A peer that has restarted, or that had lost contact before the snapshot, is no witness. The heartbeat already has both fields, so the protocol is unchanged.

What remains: site 2 stops, and the snapshot is taken. Only then is site 3 paused or cut off. Site 2 runs and commits with site 1, both fail, and site 2 is restored.
Sites 2 and 3 then have the same state, and receive the same messages, as if site 1 had failed for good while site 2 was stopped. So any rule treats both histories alike, and
a wait here is a wait at every restart beside an absent voter, which [stops commits for 10 s](restart-beside-absent-voter-stalls-commits.md). Even that wait
keeps the commit only if site 1 returns within it. Reboot such a machine, or delete `/dev/shm/ordo-watermark-*`, before the site starts.

Cost: if all sites of the remaining majority restart while a voter is absent, they wait 10 s, as after a boot. The only site of a cluster waits 2 s at each start.

Test: `VolatileWatermarkTest.siteOnRestoredMemorySnapshotWaitsForAbsentHolder` and `MemorySnapshotScenarioTest`, whose `waitsBesidePeerThatWasCutOffOnlyAfterSnapshot` is expected to fail.
