# A waiter keeps the exclusion key of a holder that has rolled back

Status: fixed

Found by the independent test of the fixes of SQL at d6af23b4. It was a cost of [the locks on exclusion keys](deferrable-key-has-two-holders.md), and no release has it.

Symptom: one transaction locks its new range `[1,100)`, and another waits with `[1,2)`. The first rolls back. An INSERT of `[50,60)` gets 40001 until the second ends.
With `ordo.row_locks = wait`, plain inserters of disjoint ranges waited for each other, and got 40P01 if they met two holders in opposite orders.

Cause: a request waits by taking the keys that conflict with its own. It took them in the mode of its own keys, so they excluded all that conflicts with them in turn.

Fix: it takes them in a shared mode that excludes only their owners, and only the owners' keys count as locked entries.

Rejected: releasing them at the grant. The key of a request that still waits elsewhere must stay taken, or both would be granted.

Cost: none.

Test: `OwnRowLockTest.waiterReleasesTheExclusionKeyOfAnEndedHolder`, `disjointInsertionsThatWaitForOneExclusionKeyDoNotExcludeEachOther` and `insertionsThatWaitForTwoExclusionKeysDoNotDeadlock`.
