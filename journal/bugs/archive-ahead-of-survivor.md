# An archive that was ahead of its site skipped a forced view

Status: fixed

Found by the independent test of operations at 98b4f52. 13a8d40 has it too.

Symptom: the survivor of `recover-majority` had archived more than it still held, because its log was damaged. The forced view and the next commits were never
archived, and no error was logged. A restore gave the discarded history, without 20 acknowledged sales, and was later refused.

Cause: the archiver went back only for a forced view that preceded its start, and only to that start.

Fix: before it continues an archive, the archiver waits until the log reaches its end or a later generation. It then continues at that generation's
first retained entry.

Failed attempts: none.

Cost: none.

Test: `ArchiveTest.survivorThatIsBehindItsArchiveArchivesTheForcedView`.
