# A read-only savepoint left a transaction without a read set

Status: fixed

Found by the independent tests of clients and of transactions at 13a8d40.

**Symptom.** After `SAVEPOINT s; SET TRANSACTION READ ONLY; SELECT ...; ROLLBACK TO s`, writes committed uncertified, and two
buyers got one seat.

**Cause.** `RecordingTransaction` decided once, at the snapshot, whether to record reads.

**Fix.** Every transaction records. One that can never write gives up its read set above 128 KiB, which also bars any write. At
COMMIT, `ReadSetCheck` compares the recorded reads with the message.

**Failed attempts.** None.

**Cost.** A READ ONLY transaction does the same recording as any other.

**Test.** `ReadOnlySavepointTest`.
