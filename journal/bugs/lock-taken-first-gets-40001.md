# A lock before the first read got 40001 after a migration

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** It took SET LOCAL, a notice or a call of `set_config` beside the lock.

**Cause.** The fix of the unchecked move relied on re-execution, which refuses such steps.

**Fix.** The snapshot moves past a schema change if all objects that the statements name, directly or through definitions, are
unchanged (`NamedObjects`).

**Failed attempts.** None.

**Cost.** Over 64 KiB of statements, dynamic ones included, still need re-execution.

**Test.** `LockVisibilityTest`.
