# Held results were sent before 40003, although replay replaced them

Status: fixed

Found by a review of held results at 93666bfc, and shown on three sites.

Symptom: two clients sent `BEGIN; UPDATE ... RETURNING sold; COMMIT` in one Query while the other sites were paused. Both got seat 1, and
then 40003. Both request ids resolved as `committed`, and one client's true seat was 2.

Cause: a failed commit removed only the last response of an implicit transaction. The other held results were sent, but the commit had
declared them replaceable.

Fix: an unknown outcome removes the output from the first held result on. [A retracted Parse](retracted-parse-breaks-connection.md) may be repeated.
A definite abort still follows the earlier results, as in PostgreSQL.

Failed attempts: none.

Cost: a driver attributes the 40003 to the first held statement instead of to COMMIT.

Test: `HeldResultTest.unknownOutcomeRetractsAllHeldResults` and `unknownOutcomeUndoesTheParsesThatItRetracts`.
