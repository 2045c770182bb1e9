# An outdated clean stop file loses a commit

Status: fixed

Found by the independent test of the fixes to the core at 7e03234.

Symptom: After a return to the previous release, an old copy of the data directory was trusted.

Cause: That release does not remove the file.

Fix: It is written only from cluster version 4, which that release cannot run.

Failed attempts: none.

Cost: Until the upgrade is finalized, a moved directory is suspect.

Test: `StoredFormatTest`.
