# An outvoted replica exited on a full disk, and kept its wrong rows for its next start

Status: fixed

Found by a review of [the fix for sites](outvoted-site-serves-on-full-disk.md) at d8342b12.

Symptom: after `ordo verify` had reported `differs`, a replica whose disk took no new file exited. Nothing recorded the verdict, so a restart by its supervisor would serve the wrong row.

Cause: a failure to write the `delete-store` marker ended the process, and only that stopped the engine.

Fix: the verdict revokes the replica's lease, and the marker is written again until the disk takes it.

Failed attempts: none.

Cost: none. If the process is restarted before its disk has taken the marker, it serves the row until the next verification.

Test: `AdministrationTest.outvotedReplicaStopsServingWhileItCannotMarkItsStore`.
