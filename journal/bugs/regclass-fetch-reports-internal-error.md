# A regclass column of an expired snapshot gave XX000

Status: fixed

Found by the independent test of the fixes at cc37024a. It was a regression of b33571fa, and no release has it.

Symptom: FETCH of a `regclass` column got XX000 after large commits had expired its snapshot.

Cause: the name comes from the transaction's catalog, and `Transaction.findCatalog` did not convert the storage layer's exception.

Fix: it gives 40001, as any other read of that snapshot does.

Failed attempts: none.

Cost: none.

Test: `ReadFreshnessTest.objectNameInAnExpiredSnapshotIsASerializationFailure`.
