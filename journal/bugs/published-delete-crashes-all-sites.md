# A DELETE beside REPLICA IDENTITY FULL exhausted every heap

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: every site exited with OutOfMemoryError at one entry, again at each start.

Cause: the origin estimated the stream's bytes under the committed catalog, and the apply thread captured old rows under the transaction's
final one. Several small commits with large old rows could also share one entry.

Fix: `HeapLimit` uses the final catalog, and also limits the sum of a site's commits in flight to half of the smallest heap.

Cost: the rows of a rewrite now count twice, as documented. Commits beyond the sum get 53200. A log that already holds such an entry needs a
larger heap or `engine.skip_seqno`.

Test: `HeapLimitTest.countsOldRowsUnderTheTransactionsOwnCatalog` and `limitsTheCommitsThatCanShareAnEntry`.
