# A lock moved the snapshot under a candidate of SKIP LOCKED

Status: fixed

Found by the independent test of the core at 13a8d40.

**Symptom.** Two buyers got one seat with `WHERE ... AND pg_try_advisory_xact_lock(id) FOR UPDATE SKIP LOCKED`.

**Cause.** The candidate was read outside the read set, the grant moved the snapshot, and the claim recorded the row on the new
one.

**Fix.** The snapshot does not move while a running statement or an unfinished result may hold unrecorded rows.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
