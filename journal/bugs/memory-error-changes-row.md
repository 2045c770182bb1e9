# A row that changes in memory is served

Status: a limit. The [continuous verification](../decisions/continuous-verification.md) bounds how long the row is served.

Found by: the independent test of the project's records at 13a8d40.

Symptom: a row that changes before it gets its block checksum is served until a digest or `ordo verify` shows it. Its site can acknowledge an update
of it that the others abort.

Cause: only the [caches and memtables](flipped-bit-in-cache-is-served.md) check their rows. The overlay, decoded rows and the catalog are objects on the heap.

Fix: none is complete. A read is answered from one site's memory. Whatever that site checks, the value can change after the last check, in
the decoded row or the output buffer, and the site's other state is then the same as without the error. Only ECC memory, or a client that
compares the answers of several sites, closes that gap.

Not built: a verdict of another site before each acknowledgment. Only that finds the test's error, an outdated row that is intact, and it would add a round trip
to every commit.

Test: `AdministrationTest.servesNoRowThatChangedBeforeItsChecksum`, which is expected to fail.
