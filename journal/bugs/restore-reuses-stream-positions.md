# A restored cluster repeated stream positions

Status: fixed

Found by: the second independent test of operations at 13a8d40.

Symptom: a consumer that passed its stored position to a new slot silently missed commits.

Cause: a restore skipped a constant number of positions, and none if the backup was older than the first slot.

Fix: every restore skips positions, by an amount that grows with the time of the restore, at 2^20 a millisecond.

Cost: a restored cluster's positions depend on the clock of the machine that restores it, and are far above the backup's.

Test: `OfflineSiteTest.restoredClustersRepeatNoStreamPosition`.
