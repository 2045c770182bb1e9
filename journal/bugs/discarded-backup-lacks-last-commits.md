# The backup in data/discarded lacked the last lost commits

Status: fixed

Found by: a review of the known issues at 71e3321, and reproduced on three processes.

Symptom: a site was killed, `recover-majority` lost its last 200 commits, and the site was added again. Its backup in `data/discarded` had 199 of
them; the last was only in `data/dropped-entries`. If the site was also killed during its copy, the backup had none, and 199 were kept nowhere.

Cause: the backup was the store alone. A restarted site applies only the entries that it knows to be stable, the store is flushed every 30 s,
and the state transfer resets the log.

Fix: before a quarantine for lost commits or a forked history, `QuarantinedLog` copies the log from the store's last flush on. The start that replaces
the store applies that copy with `LogReplay`. A failure keeps the entries, and [is repeated only twice](kill-abandons-saved-log.md).

Failed attempts: none.

Cost: such a site copies up to 30 s of log on its protocol thread, and applies what is left of it before it starts on the new rows. The backup can
include transactions whose outcome was unknown.

Test: `AdministrationTest.discardedStoreHasTheLastCommitOfACrashedSite`; `OfflineSiteTest.discardedStoreHasTheUnflushedCommitsAfterACrashDuringTheCopy`
and `keepsTheSavedEntriesThatCannotBeApplied`.
