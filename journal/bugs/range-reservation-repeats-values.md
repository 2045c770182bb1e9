# A range reservation repeated sequence values

Status: fixed

Found by the independent attack on the transaction fixes at d4e686d.

Symptom: other sessions got values inside the range of `setval(s, nextval(s) + 9)`, or its commit set the counter back.

Cause: `setval` took effect only at the commit.

Fix: a `setval` that continues a draw of its statement takes the values at once, from the site's blocks or a new reservation, and
leaves the counter alone (`RangeReservations`). If another session has one of them, the statement restarts with a block of its
own. After a notice or in a cursor it gets 40001, and the retry has that block.

Failed attempts: restarting the statement if its block was not the last one. Draws before the commit escaped that check.

Cost: up to three more commit latencies. As in PostgreSQL, a rollback does not free the range.

Test: `SequenceCounterTest.rangeReservationExcludesDrawsBeforeItsCommit`.
