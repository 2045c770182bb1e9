# An archive that started after the latest backup gave no warning

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: after both archiving sites were replaced, a restore from the latest backup was refused, but `ordo_archive_gap` was 0.

Cause: only gaps within an archive were recorded.

Fix: the status also compares the archive's first seqno with the latest backup's.

Failed attempts: none.

Cost: none.

Test: `ProtectionStatusTest.reportsArchiveThatStartsAfterTheLatestBackup`.
