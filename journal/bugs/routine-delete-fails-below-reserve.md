# Below the disk's reserve, a routine could not drop a view or cascade to SET NULL

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: both got 53100 in a DO block, and worked as plain statements.

Cause: a routine is judged by its writes. Those could include the catalog only beside a deleted range of rows, and no row at all.

Fix: a deleted key of the catalog permits its other writes too. A transaction may also put one byte of rows for each of its writes, as [a spilled one](large-delete-fails-on-nearly-full-disk.md) may.

Failed attempts: none.

Cost: other DDL that deletes a key of the catalog, such as a rename, can pass too. A routine whose cascade updates about as many rows as it deletes is still refused.

Test: `MaintenanceTest.diskShortagePermitsDropViewAndSetNullInRoutine`.
