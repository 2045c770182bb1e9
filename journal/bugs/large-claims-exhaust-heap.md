# Large SKIP LOCKED claims exhausted the heap

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: 100 claims of 15,000 rows with `ordo.row_locks = off` ended the connections of a site with a heap of 256 MB.

Cause: the claimed and the skipped keys of a scan counted toward no limit.

Fix: they count toward the memory of transactions, so the excess gets 53200.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.claimsCountTowardTheMemoryOfTransactions`.
