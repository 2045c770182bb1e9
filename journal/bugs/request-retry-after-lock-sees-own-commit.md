# A retry behind a lock saw its own commit

Status: fixed

Found by the independent test of histories at 13a8d40.

**Symptom.** It answered "sold out" instead of OD001.

**Cause.** The request id was not checked again when a lock moved the snapshot, and never under the role of SET ROLE.

**Fix.** `RequestIdCheck` runs for each new snapshot and at each grant, under both names. No exception handler can catch the
refusal, and the statement releases its locks.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
