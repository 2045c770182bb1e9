# Retaking a lost transaction lock succeeded

Status: fixed

Found by a lead of the independent test of the core at 13a8d40.

**Symptom.** A second call returned true after the site had lost the lock.

**Cause.** The call consulted only the session's own list.

**Fix.** It consults the lock table, and fails with 55000.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LostLockTest`.
