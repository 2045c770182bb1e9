# A new deferrable or exclusion key has two holders

Status: open

Found by the review of [the fix for new unique keys](upserted-row-has-two-holders.md).

Symptom: two transactions insert rows that conflict under a deferrable unique key or an exclusion constraint, and each locks its own row. Both get it. Only one commits, and the other gets 40001 or
the constraint's error after its side effects. PostgreSQL does the same for a deferred constraint, but makes the second INSERT wait otherwise.

Cause: a lock names one key. The entries of these indexes end with their row's locator, so conflicting entries have different keys.

Fix: from cluster version 6, a locking clause reserves the values of a deferrable key, unless one is null, and a commit that adds an entry with them meets that lock.

Still open: an exclusion constraint needs locks on ranges, which the lock table does not have. A transaction that has spilled to disk passes the lock on a deferrable key, and so can abort its holder.

Rejected: locking the whole index of an exclusion constraint. Any two transactions that lock their own new rows of that table would then exclude each other, and with the default setting the second would fail.

Workaround: take `pg_advisory_xact_lock` on the key, or lock a parent row, before the INSERT.

Cost: while any row is locked, each written entry of a non-unique index takes one more lookup in the lock table.

Test: `OwnRowLockTest.newDeferrableKeyHasOneHolder`. `newExclusionKeyHasTwoHolders` is expected to fail.
