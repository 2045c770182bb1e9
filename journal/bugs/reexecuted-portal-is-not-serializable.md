# A re-execution changes a row that a locking portal has returned

Status: fixed

Found by the independent test of the fixes at 1cd4e56. 13a8d40 has it too.

Symptom: after a concurrent change and unrelated DDL, one transaction both deleted a job and processed it.

Cause: a fetch after an update prevents replay, but a statement that only the origin can repeat, such as one with EXECUTE, did not count as an update.

Fix: it counts too.

Failed attempts: counting every step without a statement also prevented the replay of plain fetches. Cost: none.

Test: `SuspendedPortalReplayTest.reexecutionCannotChangeARowThatWasFetchedLater`.
