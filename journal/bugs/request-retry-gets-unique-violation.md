# A retry got 23505 on its first attempt's row

Status: fixed

Found by the independent test of histories at 13a8d40.

**Symptom.** A prompt retry of a committed request failed with 23505 instead of OD001.

**Cause.** `ConflictPredictor` replays on pending row writes, without their index entries and without the request table, and the
error of that replay reached the client.

**Fix.** A predicted error no longer aborts early: the order decides. It checks the request id first.

**Failed attempts.** None.

**Cost.** Such a transaction is broadcast before it fails.

**Test.** `EarlyAbortErrorTest`.
