# A later checkpoint destroyed the untrimmed log of a damaged store

Status: fixed

Found by reading the fix for [trimmed logs](damage-quarantine-drops-log.md), and reproduced on running sites at cc37024a.

Symptom: a site had 400 acknowledged sales only in its untrimmed log, and a damaged store. It began to copy a later checkpoint, and the other sites were lost.
After the damaged file was repaired, `keep-store` and `recover-majority` succeeded without those sales.

Cause: the state transfer reset the log. A start in quarantine saved only a trimmed log.

Fix: while the store is in quarantine, the log writer saves the log just before it resets it. So does a site that discards the log of a fork.

Failed attempts: none. A copy at the start would become outdated, because the site extends and truncates an untrimmed log.

Cost: that reset waits for a copy of up to `log.retention`. If the store cannot be opened, the copy stays in `data/discarded` until the operator deletes it.
A failed copy is only logged, as for a trimmed log.

Tests: `SiteFaultTest.untrimmedLogOfQuarantinedStoreIsSavedBeforeALaterCheckpointResetsIt`, `OfflineSiteTest.keptStoreHasTheCommitsOfAnUntrimmedLogThatACopyHasReset`.
