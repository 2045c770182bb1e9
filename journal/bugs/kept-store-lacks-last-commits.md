# keep-store started a site without its last commits

Status: fixed

Found by: a review of the fixes to recovery at 93666bfc, and reproduced on three processes.

Symptom: `recover-majority` lost 400 commits of a killed site. That site was added again, and was killed during its copy, as was its donor. After
`ordo site keep-store` it had none of them, and `ordo backup --config` failed.

Cause: the commits were not flushed, and the state transfer had reset the log. Only the start that replaces the store read `data/quarantined-log`.

Fix: both commands apply those entries if the site's log lacks the last of them. `keep-store` first discards that log, so the disk is suspect.

Failed attempts: none.

Cost: `keep-store` applies up to 30 s of log, including transactions whose outcome was unknown. If the saved entries are damaged, both commands fail
until the operator moves them elsewhere.

Test: `OfflineSiteTest.keptStoreHasTheSavedEntriesAfterACrashDuringTheCopy`, `backupHasTheSavedEntriesAfterACrashDuringTheCopy` and
`keepStoreFailsUntilDamagedSavedEntriesAreRemoved`.
