# currval followed the aborted attempt of a restarted statement

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** It named a row that does not exist.

**Cause.** The restart did not restore the session's sequence values.

**Fix.** Every undone attempt restores them.

**Failed attempts.** None.

**Cost.** A statement that draws a value copies them.

**Test.** `LockVisibilityTest`.
