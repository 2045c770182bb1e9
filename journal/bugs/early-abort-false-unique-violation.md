# An early abort gave a false 23505

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** Two updates of the only row of a table gave a unique violation.

**Cause.** `ConflictPredictor` replays on pending row writes, without their index entries and without the request table, and the
error of that replay reached the client.

**Fix.** A predicted error no longer aborts early: the order decides.

**Failed attempts.** None.

**Cost.** Such a transaction is broadcast before it fails.

**Test.** `EarlyAbortErrorTest`.
