# An early abort showed the values of a transaction that never committed

Status: fixed

Found by the independent test of histories at 13a8d40.

**Symptom.** COMMIT answered with a trigger's message, or with 23505, about uncommitted values.

**Cause.** `ConflictPredictor` replays on pending row writes, without their index entries and without the request table, and the
error of that replay reached the client.

**Fix.** A predicted error no longer aborts early: the order decides.

**Failed attempts.** None.

**Cost.** Such a transaction is broadcast before it fails.

**Test.** `EarlyAbortErrorTest`.
