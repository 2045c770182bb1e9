# A change of the idle timeout after a lock was ignored

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: after `SET LOCAL ordo.row_lock_idle_timeout = 0`, the lock still ended after the earlier value.

Cause: the holder cached the value at its last statement.

Fix: each check reads the session's current value.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.idleTimeoutFollowsItsSetting`.
