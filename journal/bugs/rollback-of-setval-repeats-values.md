# A rollback of setval repeats later sequence values

Status: fixed

Found by the review of [an earlier fix](sequence-values-repeat-after-rollback.md).

Symptom: after `setval` to 100, `nextval` (101) and ROLLBACK, the sequence is in its earlier state and can return 101 again.
PostgreSQL 15 returns 102. A rollback of RESTART undoes later values in PostgreSQL too.

Cause: `setval` is a write of its transaction, and so is the counter after it.

Fix: a rollback, also to a savepoint or after a failed commit, submits `SkipSequenceValues` for the last value drawn after
`setval`. It only advances the counter, and every site drops its reserved values up to it. ROLLBACK waits until all sites of the
client have applied it.

Rejected: advancing the counter at the draw. Other sessions would continue after it, and the commit would set it back.

Cost: a new message, from cluster version 4; until then the values repeat. Such a ROLLBACK takes two commit latencies. A crash
needs [a deferred skip](sequence-value-repeats-after-crash.md).

Test: `SetvalRollbackTest`, `SequenceCounterTest`.
