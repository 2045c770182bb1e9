# A restore from only the lost sites' archives followed the discarded history

Status: fixed

Found by the independent test of suspected bugs at e16199f4.

Symptom: after `recover-majority`, such a restore succeeded with commits that the cluster had given up, and without its later ones.

Cause: those archives end before the forced recovery, so they equal those of a cluster that has stopped there.

Fix: only a site that has never reached the target can have discarded it. `HistoryCheck` refuses the restore if there is such a site, unless that site's own archive
extends to when it stopped, the archive is still growing, or the operator passes `--allow-unconfirmed`.

Failed attempts: a warning, which left the result wrong. Then a lease's digest seqno counted as proof, but an independent test showed that a site with a stalled disk applies entries that its log lacks.
From cluster version 6, a lease says how many those are.

Cost: after a total loss, a restore needs that option if a site without an archive was down from before the target to the end. A copy of the survivor's archive from
before its recovery cannot be told from a current one, and gives only the warning.

Tests: `PointInTimeRecoveryTest.refusesHistoryThatAForcedRecoveryMayHaveDiscardedUnlessAllowed`, `refusesHistoryThatASiteWithAStalledDiskHasOnlyApplied`, and the three `accepts` tests beside them.
