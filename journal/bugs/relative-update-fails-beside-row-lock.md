# A relative update fails beside a row lock

Status: open

Found by the review of the known issues at da82c549.

Symptom: `SET sold = sold + 1` is replayed after a conflict, but gets 40001 if another transaction holds the row at its commit. With `ordo.row_locks = wait`, two blocks that update two rows in opposite orders get 40P01.

Cause: the order never waits, and the holder's row must not change. With `wait`, each update locks its row until the commit, so they deadlock as in PostgreSQL.

Fix: none. Retry, update the rows in one order, or use an escrow column.

Rejected: letting the commit yield to any holder, as it does to [a short batch](yielding-sale-aborts-competitors.md). A holder may last longer than the 3 s in which a commit is answered, and meanwhile
the commits on a hot row would pile up, and fail for their other reads.

Cost: none.

Test: `OpenLockBugsTest.relativeUpdateFailsBesideARowLock` and `relativeUpdatesThatWaitDeadlock`, which are expected to fail.
