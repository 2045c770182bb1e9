# An unreadable first sector is never repaired

Status: fixed

Found by the independent test of the fixes to the core at 7e03234.

Symptom: The site exited at each start.

Cause: `StoreFiles.estimateZstdBytes` reported the error as a general I/O error.

Fix: It reports a read error.

Failed attempts: none.

Cost: none.

Test: `StoreFilesTest`.
