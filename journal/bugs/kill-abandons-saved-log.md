# A kill while the saved log was applied left out its commits

Status: fixed

Found by the independent test of operations at 98b4f52. 13a8d40 saves no such log.

Symptom: `recover-majority` lost 400 commits of a site. That site was added again, and was killed at the start that installs its copy.
Its backup in `data/discarded` and `ordo site keep-store` then had none of them, and reported no error.

Cause: `QuarantinedLog` moved the entries to `data/discarded` before it applied them, so that an entry that ends the process could not
prevent the next start. Nothing read them there.

Fix: they stay in `data/quarantined-log` until they are applied or the store is replaced. A file in that directory records each attempt.
After three, the site logs an error and starts without them.

Failed attempts: none.

Cost: an entry that ends the process prevents three starts, in place of one.

Tests: `OfflineSiteTest.keptStoreHasTheSavedEntriesAfterAnUnfinishedAttemptToApplyThem` and `startRepeatsALimitedNumberOfAttemptsToApplyTheSavedEntries`.
