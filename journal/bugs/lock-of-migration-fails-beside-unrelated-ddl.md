# A lock in a transaction with DDL gets 40001 after unrelated DDL

Status: fixed

Found by the independent test of the core at 71122c50. In 0.4.0, `LOCK TABLE` succeeded there.

Symptom: `BEGIN; ALTER TABLE bookings ADD note text`, another session creates an unrelated table, and `LOCK TABLE bookings` gets 40001.

Cause: any change of the catalog before a grant required the snapshot to move, which it cannot after DDL.

Fix: if the transaction's used objects and the locked tables are unchanged, the snapshot stays, and later reads are compared with the state at the grant only outside the catalog. A later statement
that uses a changed definition, or whose error may stem from one, gets 40001 (`DefinitionsAtGrant`).

Failed attempts: the first fix left the definitions to the commit. The independent test of the fixes showed that a later statement then missed the previous holder's partition and its rows.

Cost: none is known, and none was measured.

Test: `TableLockTest.lockOfAMigrationIgnoresUnrelatedDdl`, `lockOfAMigrationFailsAfterAChangeOfItsTable`, `migrationUsesNoDefinitionThatThePreviousHolderHasChanged`.
