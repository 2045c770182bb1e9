# A hung backup volume ignored cancellation and delayed a stop by 31 s

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: `ordo_backup` ran on after `statement_timeout`, and SIGTERM then took 31 s.

Cause: the statement's thread wrote the checkpoint straight to that volume, and held a snapshot of the store meanwhile.

Fix: the store writes the checkpoint to the data disk. A thread of the backup moves or copies it to the volume, while the statement polls for its cancellation.

Failed attempts: none.

Cost: a role's `statement_timeout` now ends a long `ordo_backup`, so the commands set it to 0. If the data disk cannot take the checkpoint's few small files, the backup is written directly, and can still hang.

Test: `OnlineBackupTest`.
