# ROLLBACK TO was refused after a change of the request id or read mode

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: it failed with 25001.

Cause: the restored settings were checked like a new SET.

Fix: `Transaction.restoreOptions` accepts them, unless they demand a newer snapshot than the transaction has taken meanwhile.

Cost: none.

Test: `TransactionSettingsTest.rollbackToSavepointUndoesTheRequestIdAndTheReadMode`.
