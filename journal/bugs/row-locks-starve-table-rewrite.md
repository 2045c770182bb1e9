# A type change never committed beside checkouts, whatever ordo.row_locks was

Status: fixed

Found by: the independent test of a shop's work at e16199f4.

Symptom: with `fail`, each COMMIT got 40001 while any row of the table was locked. With `wait`, the statement locked the whole table, so all updates failed or
waited until COMMIT, and any INSERT aborted the migration. Outside a block, the statement was repeated for up to 30 s despite `lock_timeout`, ahead of other
DDL.

Cause: a rewrite deletes the former storage, which needs the lock of the whole table. With `fail`, nothing took that lock or held back new ones. With `wait`,
the statement took it, and its grant required an unchanged table. A conflict with a lock was repeated like one with another schema change.

Fix: `RewriteLocks` takes the lock at COMMIT, after the sites are ready, and only if a row of the table has been locked since the snapshot. It waits for the
holders under every policy. A schema change that a lock aborts is repeated like any autocommit statement, five times in 2 s.

Cost: while that COMMIT waits, for at most 2 s or `lock_timeout` with `fail`, new locking clauses on the table fail or wait. So do its updates for one commit
latency.

Test: `RewriteLockTest`.
