# LOCK TABLE prevented the retry of an autocommit statement

Status: fixed

Found by the independent test of the fixes at 832a6d78. No release had the bug.

Symptom: a function call or DO block with `LOCK TABLE` got 40001 at its first conflict with a writer of the table.

Cause: `LOCK TABLE` had begun to take an advisory lock, and any such lock counted as an effect outside the transaction.

Fix: a table lock does not count. A retry releases the aborted attempt's locks, and takes them again.

Failed attempts: none.

Cost: each attempt waits for the lock again, and that time counts towards the 2 s of retries.

Test: `TableLockRetryTest`.
