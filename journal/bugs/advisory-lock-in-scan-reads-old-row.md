# A lock during a scan missed the previous holder's writes

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** `SELECT claim_job(id) FROM jobs` claimed a completed job.

**Cause.** The snapshot cannot move under an open scan, and the statement went on.

**Fix.** A read after the grant that differs from the state at the grant restarts the statement. `StatementEffects` hands its
locks to the next attempt, releases those that it no longer asks for, restores its settings and suppresses repeated notices.

**Failed attempts.** None.

**Cost.** 40001 if the statement has called an unlock or another function whose effect cannot be undone. The scan that
was open keeps its rows, as in PostgreSQL.

**Test.** `LockVisibilityTest`.
