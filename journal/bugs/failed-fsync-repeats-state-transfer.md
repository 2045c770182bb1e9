# After one failed fsync, a joiner copied the rows forever

Status: fixed

Found by the independent test of the order at e16199f4.

Symptom: each further transfer ended with "incoming -> received: Directory not empty".

Cause: the fsync after that rename had failed, and only a start installs `received`.

Fix: a joiner that finds `received` restarts the site.

Failed attempts: none.

Cost: none.

Test: `StateTransferTest.installsCopyWhoseRenameWasNotSynced`.
