# A restarted statement could deadlock on an inherited lock

Status: fixed

Found by a lead of the independent attack on the fixes at bf1c2c9.

**Symptom.** 40P01 between sessions that lock in a consistent order.

**Cause.** The next attempt waited for a new lock while it held those of the aborted one.

**Fix.** It releases those that it has not asked for before it waits.

**Failed attempts.** None.

**Cost.** It may acquire them again.

**Test.** `LockVisibilityTest`.
