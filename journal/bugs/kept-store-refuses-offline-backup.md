# An offline backup was refused just after keep-store

Status: fixed

Found by the independent test of operations at 98b4f529.

Symptom: after `keep-store` has applied a saved log, and until the site starts, `ordo backup --config` fails with "manifest is missing".
With `--stale`, the backup has every commit.

Cause: `keep-store` discards the site's log, and a backup cannot tell that from a lost log.

Fix: if the saved log proves that the kept store has all commits and no other transaction, `KeptStoreProof` records that, with the store's state and the site's
incarnations. So the record cannot outlive the next start. Without such a proof, the backup still needs `--stale`.

Failed attempts: none.

Cost: `keep-store` reads the saved log once more.

Tests: `OfflineSiteTest.keptStoreIsBackedUpBeforeItsNextStart` and `OfflineBackupTest.isRefusedIfAKeptStoreHasAnUndecidedTransaction`.
