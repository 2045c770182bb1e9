# ordo_backup on a full disk failed with XX000

Status: fixed

Found by: a review of the known issues at 71e3321.

Symptom: with a full `backup.directory`, `ordo_backup` and `ordo_backup_stale` failed with "internal error". They left nothing behind.

Cause: RocksDB writes the checkpoint, and its errors are a `StorageException`. The administrative functions mapped only `IOException`.

Fix: `Recovery.defineFunction` maps `StorageException` and `UncheckedIOException` to 58030 too.

Failed attempts: none.

Cost: none known.

Test: `AdministrationTest.backupReportsAFailedCheckpointAsAnIoError`.
