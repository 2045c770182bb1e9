# A restore from only the lost sites' archives follows the discarded history

Status: open

Found by the independent test of suspected bugs at e16199f4.

Symptom: after `recover-majority`, such a restore succeeded with commits that the cluster had given up, and without its later ones.

Cause: those archives end before the forced recovery, so they equal those of a cluster that has stopped there.

Fix: none is possible from those files. The command now warns of each site whose leases do not show that it has reached the target, since only such a
site can have discarded it. Add that site's archive.

Failed attempts: refusing would also block the restore of each cluster that had one site down.

Cost: while a site was down, the command reads on through the archive until that site returns.

Test: `PointInTimeRecoveryTest.refusesHistoryThatAForcedRecoveryHasDiscarded`, which is expected to fail, and
`namesSiteThatMayHaveDiscardedTheHistory`.
