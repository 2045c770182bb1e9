# After 40003, a statement's name had an unacknowledged text

Status: fixed

Found by the independent test of the fixes at bfa76281. No release has it.

Symptom: a 40003 retracted the responses to DEALLOCATE and to a new PREPARE of that name. The name then ran the new text.

Cause: only the protocol's Close and Parse were tracked for [a retraction](retracted-parse-breaks-connection.md).

Fix: `SessionObjects` tracks each statement that is added or removed, by any command.

Failed attempts: none.

Cost: none.

Test: `HeldResultTest.unknownOutcomeDropsAStatementThatWasDeallocatedAndPreparedAgain`.
