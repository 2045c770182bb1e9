# Below the disk's reserve, a routine could not drop a trigger or a policy

Status: fixed

Found by the independent test of the store's fixes.

Symptom: both got 53100 in a DO block, and worked as plain statements.

Cause: [a DROP was recognized](routine-delete-fails-below-reserve.md) by a deleted key. These two only rewrite their table's definition.

Fix: a definition that becomes shorter counts as a DROP.

Failed attempts: none.

Cost: other DDL that shortens a definition can pass too. A build checks the disks by itself.

Test: `MaintenanceTest.diskShortagePermitsDropTriggerAndPolicyInRoutine`.
