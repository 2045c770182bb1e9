# A value that was drawn after `setval` repeats if another session alters the sequence

Status: open

Found by the independent test of [the fix for a crash](sequence-value-repeats-after-crash.md).

Symptom: a block calls `setval('s', 100)` and draws 101. Another session commits `ALTER SEQUENCE s CACHE 5`. After the block's rollback or crash, the sequence gives 101 again. The first holder has not committed.

Cause: a skip names a generation of the sequence, and is ignored for a later one, which may stem from a deliberate reset.

Failed attempts: applying the deferred skip at the commit of the alteration. Others then drew after it, and the repetition of the aborted statement set the counter back below their values. Two committed
rows got one value, which is worse, so that fix was undone.

Test: `SetvalRollbackTest.concurrentAlterationRepeatsAValueThatWasDrawnAfterSetval` is expected to fail. `alterationLeavesOthersBelowAnOpenSetval` guards against the failed attempt.
