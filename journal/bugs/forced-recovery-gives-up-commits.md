# `recover-majority` gives up the commits that the survivor lacks

Status: open

Found by a review of the known issues at da82c549.

Symptom: commits that only the lost sites had are missing after the recovery.

Cause: a commit needs a majority, and that can be just the lost sites.

Why no fix is possible: no surviving disk has those commits, and waiting for all sites would let one failure stop the cluster. The command needs `--accept-data-loss`. The lost sites' archives can still [restore them](../../docs/guides/archive.md#a-site-that-was-down).

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest.keepsCommitsThatTheSurvivorOfAForcedRecoveryLacks` is expected to fail.
