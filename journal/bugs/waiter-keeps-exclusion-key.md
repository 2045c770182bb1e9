# A waiter keeps the exclusion key of a holder that has rolled back

Status: open

Found by the independent test of the fixes of SQL at d6af23b4. It is a cost of [the locks on exclusion keys](deferrable-key-has-two-holders.md), and no release has it.

Symptom: one transaction locks its new range `[1,100)`, and another waits with `[1,2)`. The first rolls back. An INSERT of `[50,60)` gets 40001 until the second ends.

Cause: a request waits by taking the keys that conflict with its own, and keeps them after the grant.

Fix: none was built. The stored request would have to tell its own keys from those, and release the latter at its grant. The earlier fix stays, since without it a holder fails after its side effects.

Test: `OwnRowLockTest.waiterReleasesTheExclusionKeyOfAnEndedHolder`, which is expected to fail.
