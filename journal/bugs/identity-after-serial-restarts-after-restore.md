# A former serial column repeated its identity values after a restore

Status: fixed

Found by: the independent test of operations at 36ccae7.

Symptom: after `DROP DEFAULT` and `ADD GENERATED`, the dump added the identity twice, first with the old sequence.

Cause: every sequence that an identity column owns counted as its identity sequence, also for ALTER and DROP IDENTITY.

Fix: only the one that the column's default names does.

Cost: none known. DROP IDENTITY now leaves the former default's sequence.

Test: `ColumnDefaultTest.sequenceOfAFormerSerialDefaultIsNoIdentitySequence`.
