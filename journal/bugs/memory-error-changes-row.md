# A row that changes in memory is served

Status: a limit. The [continuous verification](../decisions/continuous-verification.md) bounds how long the row is served.

Found by: the independent test of the project's records at 13a8d40.

Symptom: a row that changes before it gets its block checksum is served until a digest or `ordo verify` shows it. One that changes in a
cache is served until it is evicted or the site restarts, because `ordo verify` reads the files.

Cause: rows in memory have no checksum.

Fix: none is complete. A read is answered from one site's memory. Whatever that site checks, the value can change after the last check, in
the decoded row or the output buffer, and the site's other state is then the same as without the error. Only ECC memory, or a client that
compares the answers of several sites, closes that gap.

Not built: a checksum for each cached row, which would shorten the exposure and cost CPU time in every read. It would not find the test's
error, an outdated row that is intact.

Test: `AdministrationTest.servesNoRowThatChangedBeforeItsChecksum`, which is expected to fail.
