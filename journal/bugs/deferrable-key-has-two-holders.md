# A new deferrable or exclusion key has two holders

Status: fixed

Found by the review of [the fix for new unique keys](upserted-row-has-two-holders.md).

Symptom: two transactions insert rows that conflict under a deferrable unique key or an exclusion constraint, and each locks its own row. Both get it. Only one commits, and the other gets 40001 or
the constraint's error after its side effects. PostgreSQL does the same for a deferred constraint, but makes the second INSERT wait otherwise.

Cause: a lock names one key. The entries of these indexes end with their row's locator, so conflicting entries have different keys.

Fix: from cluster version 6, a locking clause reserves the values of a deferrable key, unless one is null, and a commit that adds an entry with them meets that lock.

The entry of an exclusion constraint is locked under its own key. The order adds to its request the key of each held or awaited entry that conflicts with it (`ExclusionLocks`), so the usual queues
decide waits and deadlocks. A commit's new entries meet the same locks, and those of a spilled transaction are searched for each locked key.

Rejected: locking the whole index of an exclusion constraint. Any two transactions that lock their own new rows of that table would then exclude each other, and with the default setting the second would fail.

Cost: while any row is locked, each written entry of a non-unique index takes one more lookup in the lock table. A locking clause on a new row with only an exclusion key now takes a commit latency.
A request that has waited keeps its predecessor's key too, so contenders for overlapping ranges can get 40P01 with `wait`: 27 of 3,522 attempts did, and none of 248 holders failed.
The work for one entry is bounded by 256 comparisons, beyond which it counts as a conflict and can get 40001 without one.

Test: `OwnRowLockTest.newDeferrableKeyHasOneHolder`, `newExclusionKeyHasOneHolder` and `waiterBetweenTwoExclusionKeysAbortsNeitherHolder`; `SpilledTransactionTest.insertionHonorsTheLockOnANewKey`.
