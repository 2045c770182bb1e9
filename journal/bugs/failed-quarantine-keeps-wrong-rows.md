# After one failed fsync of its quarantine marker, an outvoted site kept serving

Status: fixed

Found by a review of the code at 71122c50. It was shown in a test, not on a running site.

Symptom: a site that the continuous verification had outvoted logged the error, and never replaced its store. Each later verdict was ignored.

Cause: `StoreRepair` noted the replacement as begun before it wrote the marker.

Fix: it repeats the write until it succeeds, and then restarts the site.

Failed attempts: none.

Cost: none.

Test: `StateTransferTest.replacesWrongStoreAfterEachFailedSyncOrRename`.
