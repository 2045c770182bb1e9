# `lock_timeout` counted a routine's run time

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a wait of 1 s got 55P03 with a timeout of 3 s, after the function had worked for 4 s.

Cause: each wait counted from the statement's first lock.

Fix: each request has its own timeout. A `SKIP LOCKED` that keeps losing its candidates is still bounded as a whole, and any other statement from its third grant on.

Failed attempts: without that last bound, `WHERE expiry < clock_timestamp() FOR UPDATE` restarted 100 times. From the third grant on, an attempt now also repeats the clock values of the last.

Cost: none.

Test: `StatementLockTest.lockTimeoutAppliesToEachWait`.
