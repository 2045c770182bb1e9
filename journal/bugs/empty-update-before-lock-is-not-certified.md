# An update of no row before a lock wait was not certified

Status: fixed

Found by a lead of the independent attack on the fixes at bf1c2c9.

**Symptom.** It committed although the previous holder's write would have matched.

**Cause.** The fix of lock visibility forgot, at COMMIT, that the snapshot was behind, so the transaction skipped the order.

**Fix.** Only a transaction with writes, which is ordered anyway, forgets it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
