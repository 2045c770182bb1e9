# An outvoted replica restarted by itself, and served its wrong rows again

Status: fixed

Found by the independent test of the core and of operations for 0.5.0.

Symptom: an outvoted replica cannot write its marker, and the same full disk fails its store. Once the disk has space, the replica restarts within its process, becomes active, and returns the wrong row to `strict` reads.

Cause: only the thread that [repeats the marker](outvoted-replica-exits-on-full-disk.md) knew the verdict, and the restart ended it. A site's quarantine had the same gap.

Fix: `SiteServer` keeps a `PendingMarker` across its restarts, and opens no store before it has written that. It also tries once more when it closes.

Failed attempts: none.

Cost: none. If the process ends before its disk takes the marker, the next one still serves the row until the next verification.

Test: `AdministrationTest.outvotedReplicaRestartsOnlyOnceItHasMarkedItsStore` and `outvotedSiteRestartsOnlyOnceItHasRecordedItsQuarantine`.
