# A crash after the discard of a fork's log skipped the quarantine

Status: fixed

Found by reading `SiteServer.recoverFromRollback`, and reproduced on running sites at cc37024a.

Symptom: a site recognized that its history was a fork, and exited when it could not write the quarantine marker. After a restart it replaced its store
without a backup, and moved the saved entries to `data/discarded` unapplied.

Cause: the move of the log and the marker were two steps. Without its log and its vote, the site did not recognize the fork again.

Fix: the site first writes `data/quarantine.pending`, then moves the log, and renames that file to the marker. A start and `keep-store` finish these steps.

Failed attempts: none.

Cost: one more file name in the data directory, which earlier releases ignore.

Tests: `SiteFaultTest.forkIsQuarantinedAlthoughTheMarkerCannotBeCreatedInPlace`, `SiteFaultTest.startFinishesAnInterruptedQuarantineOfAFork`,
`OfflineSiteTest.discardedStoreHasTheSavedEntriesAfterACrashBeforeItsQuarantine` and `OfflineSiteTest.keepStoreEndsAnInterruptedQuarantine`.
