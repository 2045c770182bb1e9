# An offline backup to a full disk lacked commits

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: `ordo backup --config` exited with 0, and its backup verified, but had none of the commits from the log.

Cause: `RocksStore.close` only logged a failed final flush, which suits a site: its log repeats those writes.

Fix: backups, restores, imports and `ordo init` use `RocksStore.openOffline`, whose `close` throws unless the published state is stored. It
does not wait for disk space either.

Cost: on a full disk, these commands fail at once instead of waiting for space.

Test: `OfflineStoreTest.closeReportsAFailedFlush`.
