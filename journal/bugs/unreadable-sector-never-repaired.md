# An unreadable sector is never repaired

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: The site restarted and read the same sector again.

Cause: Only a checksum mismatch counted as damage.

Fix: The second read error in one process quarantines the store.

Failed attempts: none.

Cost: Two transient read errors cause a needless copy.

Test: `SiteFaultTest.quarantinesStoreAtSecondReadError`.
