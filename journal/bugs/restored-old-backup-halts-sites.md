# One conflict halted a cluster that was restored from a backup of 0.1.0

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: while one site had not started yet, a conflict outside the replayable subset stopped all others, also after restarts.

Cause: the restored state kept cluster version 2, at which a site stops rather than decide differently from 0.1.0.

Fix: `StateMachine.refoundState` sets the newest cluster version. An archive is applied before that, at its own versions.

Failed attempts: none.

Cost: an earlier release cannot run a restored cluster. Restore with that release instead.

Test: `UpgradeTest.restoredStateHasTheNewestClusterVersion`.
