# A backup volume that hung in fsync blocked a cancellation, a stop and a rejoin

Status: fixed

Found by the independent test of the store's fixes.

Symptom: `ordo_backup` ignored `statement_timeout`. With a scheduled backup, SIGTERM did not end the site, and it did not restart to install a checkpoint. 0.4.0 has that too.

Cause: `Thread.interrupt` closes the target's file channel on the caller's thread, which waits for the system call. [The earlier fix](hung-backup-volume-blocks-statement.md) was tested with
a call outside a channel.

Fix: a thread of its own interrupts the writer. The caller waits only until the interrupt flag is set.

Failed attempts: none.

Cost: one more thread stays until the volume responds.

Test: `OnlineBackupTest.cancellationDoesNotWaitForAHungSync`.
