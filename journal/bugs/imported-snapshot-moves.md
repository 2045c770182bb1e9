# A transaction left its imported snapshot

Status: fixed

Found by the independent tests of streams and of transactions at 13a8d40.

**Symptom.** Rows were both copied and streamed.

**Cause.** An imported snapshot was not pinned, and locks and re-execution ignored pins.

**Fix.** `RecordingTransaction` holds the pin, and every move and re-execution checks it.

**Failed attempts.** None.

**Cost.** Under an advisory lock, such a transaction gets 40001 where it would miss the previous holder's writes.

**Test.** `ImportedSnapshotTest`.
