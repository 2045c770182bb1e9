# A lock moved the snapshot without a check

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** One transaction read two results from one view, function, enum or sequence, and committed.

**Cause.** A transaction that had read no table row moved unconditionally, for the sake of migration tools.

**Fix.** `RecordingTransaction.tryMoveSnapshot` is the only way to move, and it always checks reads. Re-execution keeps the steps
that use no object of the catalog (`BuiltInQueries`), so a migration still sees its predecessor's schema.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
