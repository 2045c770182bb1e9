# A flush on a slow disk could fail the store

Status: fixed

Found by one failure of `StoreModelTest` on a saturated machine.

Symptom: "the store has failed: Writes have been stopped, thus unable to perform manual flush", with which a site exits.

Cause: With four unflushed memtables, RocksDB refuses a flush that does not wait, and the store took that for a failure.

Fix: `RocksDatabase` then flushes at the full rate, and waits.

Failed attempts: none.

Cost: none.

Test: `RocksStoreTest.survivesAFlushWhileEarlierOnesHaveStoppedWrites`.
