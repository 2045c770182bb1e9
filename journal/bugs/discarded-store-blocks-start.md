# A damaged store that could not be described blocked every start

Status: fixed

Found by the independent test of operations and the independent review at e16199f4.

Symptom: after a complete copy, each start failed with "Input/output error" if the end of a table file was unreadable, and with "Is a directory" after
a crash in a spill.

Cause: `Backup.moveStoreInto` hashed each entry of the store's directory for the manifest, and tolerated only a `StorageException`.

Fix: `RocksFiles.listStoreFiles` omits temporary files and directories, also for the end of a quarantine and for offline backups. Any failure to
describe a discarded store leaves it without a manifest.

Failed attempts: none.

Cost: none.

Test: `RecoveryFaultTest`.
