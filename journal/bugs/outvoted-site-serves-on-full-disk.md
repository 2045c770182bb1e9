# An outvoted site served its wrong rows while its disk was full

Status: fixed

Found by the independent test of operations at da82c549.

Symptom: after `ordo verify` had reported `differs`, `strict` reads at that site still returned the wrong row.

Cause: only the restart stopped the engine, and [that waits for the quarantine marker](failed-quarantine-keeps-wrong-rows.md).

Fix: the verdict revokes the site's lease and ends its submissions, before the marker is written.

Failed attempts: none.

Cost: none. If the process is restarted before its disk has taken the marker, it serves the row until the next verification.

Test: `AdministrationTest.outvotedSiteStopsServingWhileItCannotRecordItsQuarantine`.
