# The copy that replaced a damaged store destroyed a longer log

Status: fixed

Found by the independent test of operations at 98b4f52.

Symptom: a site had 400 acknowledged sales in its intact log, and a damaged store. The second holder was lost. The site began to copy the third, which lagged.
After the damaged file was repaired, `keep-store` and `recover-majority` succeeded without those sales.

Cause: without its store a site cannot read a trimmed log, so the state transfer reset that log to the older checkpoint. Only a quarantine for lost commits saved it.

Fix: each start in quarantine copies a trimmed log to `data/quarantined-log`, unless entries are saved already.

Failed attempts: none.

Cost: if the store cannot be opened, that start copies up to `log.retention` of log, which stays in `data/discarded` until the operator deletes it.

Test: `OfflineSiteTest.repairedStoreHasTheCommitsOfATrimmedLogThatACopyHasReset`.
