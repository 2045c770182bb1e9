# A start before the archive's volume was mounted left a silent gap

Status: fixed

Found by: the independent test of operations at 13a8d40.

Symptom: no error was logged, `ordo_archived_seqno` advanced, and a restore found a gap.

Cause: the archiver created its directory below the mount point, and kept writing to the hidden file.

Fix: it checks the directory's identity at each sync, and continues from the end of the archive that it then finds. The data directory
records the last segment, so a vanished directory is logged and holds the metric at 0.

Rejected: waiting for the directory, which would archive nothing on a replaced volume.

Cost: after emptying an archive on purpose, the operator deletes the file `INCOMPLETE`.

Test: `ArchiveTest.continuesOnAVolumeThatIsMountedAfterTheStart`.
