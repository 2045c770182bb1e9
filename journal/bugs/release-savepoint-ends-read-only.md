# RELEASE kept a savepoint's read-only mode

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: the next write got 25006.

Cause: only ROLLBACK TO restored the mode.

Fix: RELEASE restores it too.

Cost: none.

Test: `TransactionSettingsTest.releaseRestoresTheAccessMode`.
