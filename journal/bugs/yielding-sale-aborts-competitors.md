# A sale that yields to a short batch aborts its competitors, or fails itself

Status: open

Found by the independent test of the fixes of row locks. Release 0.4.0 did not yield by default.

Symptom: sales lock a seat and write to an outbox, beside relays that work for 0.5 s. A sale keeps its lock [while it yields](new-job-aborts-short-batch.md), so 7% of the plain updates of 300 seats got 40001.

Cause: a competitor with `ordo.row_locks = fail` fails on any lock, and the yielding made those last five times as long.

Fix: from cluster version 6, the stored request records that its commit has yielded. A commit that conflicts with it yields too, and keeps its own locks. A locking clause waits once for it,
for at most 1.5 s. `NOWAIT` and `ordo.row_locks = off` still fail at once.

Still open: a yielding commit, or one that waits for it, gets 40001 if a row that its client has read without a lock changes before its last position. That follows from any delay of an
optimistic commit. Avoiding it would need locks on the rows that it has read, behind which all their writers would wait, or reads that wait for it. The commit could instead never yield after
such a read, but then most programs' sales would abort the worker after its side effects, which is the worse failure.

Rejected: making the writers of those rows yield too. One that has read what the sale writes then fails in its place, although it would have read the sale's rows without the yielding.
Committing the sale at once and serializing the worker before it is wrong: a reader in between would see the sale without the worker's writes, which is no prefix of that order.

Cost: such a competitor waits for up to 1.5 s instead of failing.

Test: `ShortBatchTest.competitorOfAYieldingSaleFollowsIt`. `yieldingSaleFailsIfARowThatItHasReadChanges` is expected to fail.
