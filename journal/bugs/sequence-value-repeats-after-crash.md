# A value that was drawn after `setval` repeats after a crash

Status: fixed

Found by the independent test of recorded bugs at e16199f4.

Symptom: `BEGIN; SELECT setval('s', 100); SELECT nextval('s')` gives 101, the site is killed, and another site later gives 101. The first transaction has not committed.

Cause: `setval` is a write of its transaction, and only [a rollback](rollback-of-setval-repeats-values.md) skipped the values that were drawn after it.

Fix: before such a draw returns, the site orders a deferred skip (`DeferredSkipTable`). It takes effect when the site leaves the view, rejoins or is removed, when a replica's
run ends, and in a restore. The end of the transaction cancels it. If it has taken effect, the commit gets 40001, because it would set the counter back below later draws.

The independent test of this fix found two more cases, also with a rollback. The range of `setval(s, nextval(s) + n)` after an earlier `setval` now counts as drawn.
[A concurrent ALTER SEQUENCE](altered-sequence-repeats-undone-value.md) still makes the skip obsolete.

Failed attempts: at first the site repeated an autocommit statement after that 40001, which set the counter back below committed values. It now repeats none whose skip has taken effect, whatever
its error. A client that retries `setval` with a constant still sets the counter back, as it would in PostgreSQL after a lost connection.

A block that a failed range reservation had left to its connection ignored all skips, and so repeated values too. It is dropped now.

Rejected: advancing the counter at once, or excluding the drawn range at once. Other sessions would continue after it, and the commit would set the counter back below their
values. So while the transaction is open, other sessions still draw from the sequence's earlier position.

Cost: from cluster version 6, two new messages. The first draw after `setval` takes a commit latency. The skip runs ahead by 32 values, and then by eight times as many each time, so
a million draws wait seven times. A crash leaves that gap.

Test: `SetvalRollbackTest`, from `crashOfTheSiteRepeatsNoValueThatWasDrawnAfterSetval` on.
