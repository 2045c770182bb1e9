# A site that returned to its readable store discarded its saved log

Status: fixed

Found by the independent test of the recovery fixes at bfa76281.

Symptom: a site had 400 acknowledged sales in its trimmed log, and reads of its store failed with EIO. The second holder was lost. The site began to copy the third,
which lagged. When the errors ended, it returned to its store, and `keep-store` and `recover-majority` succeeded without those sales.

Cause: the copy had reset the log. `UnreadableStore.endQuarantine` released the quarantine without the steps of `keep-store`, so the next start moved the
[saved entries](damage-quarantine-drops-log.md) to `data/discarded`. It also ignored a copy that had just completed, which then replaced the store without a backup.

Fix: if the log's manifest has changed, a suspect site restores the saved entries first. The quarantine stays if that fails, if the copy is complete, or if the site
has been readmitted, because it may have acked entries of the log that the restore would discard.

Failed attempts: none.

Cost: a site that stays in quarantine needs a donor or `keep-store`.

Test: `OfflineSiteTest.readableStoreHasTheSavedEntriesOfALogThatACopyHasReset`, and the three tests after it.
