# Two kinds of read under a lock were not compared

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** A row that the transaction had written, or a candidate of SKIP LOCKED, lacked the previous holder's write.

**Cause.** Only recorded reads of stored rows were compared with the state at the grant.

**Fix.** Every point read of a row is.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
