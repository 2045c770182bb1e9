# A sale that yields to a short batch aborts its competitors, or fails itself

Status: open

Found by the independent test of the fixes of row locks. Release 0.4.0 did not yield by default.

Symptom: sales lock a seat and write to an outbox, beside relays that work for 0.5 s. A sale keeps its lock [while it yields](new-job-aborts-short-batch.md), so 7% of the plain updates of 300 seats got 40001.

Cause: a competitor with `ordo.row_locks = fail` fails on any lock, and the yielding made those last five times as long.

Fix: from cluster version 6, the stored request records that its commit has yielded. A commit that conflicts with it yields too, and keeps its own locks. A locking clause waits once for it,
for at most 1.5 s. `NOWAIT` and `ordo.row_locks = off` still fail at once.

Still open: a yielding commit, or one that waits for it, gets 40001 if a row that its client has read without a lock changes before its last position.

No fix lets such a sale yield and keeps every sale from failing, unless plain reads wait. Let sale S have read `y`, write `x` and add a match, while the worker is open:

1. If S commits before the worker, [the worker aborts](../decisions/sales-opening.md#why-a-short-batch-needs-the-producer-to-yield). So S is delayed.
2. During that delay, sale T begins, reads `x` and writes `y`. Without the delay, T would have read the `x` of S, and both would have committed.
3. If T receives the old `x`, it precedes S. S has received the old `y`, so it precedes T. One of them fails, whatever is locked, delayed or replayed afterwards.
4. T cannot receive the new `x`, since S may still abort. So its read would have to wait for the commit of S, and so would any read in a block, since none tells whether a write follows.

Nor can S yield only while that is safe. The read of T is local to its site, so the others learn of it at the commit of T, when step 3 already holds. The only safe duration is zero.
That is what `ordo.row_locks = off` gives a sale. As the default for sales with such a read, it would abort the worker after its side effects for most programs' sales, while a failed sale can be retried.

Rejected: making the writers of those rows yield too. One that has read what the sale writes then fails in its place, although it would have read the sale's rows without the yielding.
Committing the sale at once and serializing the worker before it is wrong: a reader in between would see the sale without the worker's writes, which is no prefix of that order.

Cost: such a competitor waits for up to 1.5 s instead of failing.

Test: `ShortBatchTest.competitorOfAYieldingSaleFollowsIt`. `yieldingSaleFailsIfARowThatItHasReadChanges` is expected to fail. `eitherTheWorkerOrOneOfTwoDependentSalesFails` shows both sides of the argument.
