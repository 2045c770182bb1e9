# A rollback took sequence values back

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** After `setval`, one DO block stored 101 twice. After ALTER SEQUENCE and ROLLBACK, two sessions got one value.

**Cause.** The counter of a sequence that the transaction had changed was one of its writes.

**Fix.** `PrivateSequences` writes the counter again after a rollback that leaves the change in place. From cluster version 4, an
ALTER SEQUENCE that keeps the start and the increment leaves the counter alone, and its transaction goes on drawing from reserved
blocks.

**Failed attempts.** None.

**Cost.** Such draws run on a worker. Undoing a restart, a new start or a new increment undoes the values drawn after it, as
in PostgreSQL. [A later fix](rollback-of-setval-repeats-values.md) covers `setval`.

**Test.** `ChangedSequenceTest`.
