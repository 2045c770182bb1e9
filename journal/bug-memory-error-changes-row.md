# A row that changes in memory is served

Status: open

Found by the independent test of the project's records at 13a8d40.

Symptom: A row that changes before it gets its block checksum is served until a digest or `ordo verify` shows it.

Cause: Rows in memory have no checksum.

Fix: none is complete. A checksum for each row would only move the gap to before that checksum and after its check. Closing
it takes ECC memory, or each read at several sites.

Failed attempts: none.

Cost: none.

Test: `AdministrationTest.servesNoRowThatChangedBeforeItsChecksum`, which is expected to fail.
