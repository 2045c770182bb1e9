# An empty pid file made every `ordo cluster` command fail

Status: fixed

Found by the independent test of the fixes at 73c0806e. 13a8d40 has it too.

Symptom: with an empty pid file, as a power loss can leave, `start`, `stop`, `restart` and `status` failed with a JSON error.

Cause: the file is not synced, and its reader required a number.

Fix: a file without content names no process. Of the launcher's other files, each start rewrites those of the network emulator, and the layout is now synced.

Failed attempts: none.

Cost: two syncs when a local cluster is created.

Test: `ManagedProcessTest.startReplacesPidFileThatLostItsContent`. No test covers the sync of the layout.
