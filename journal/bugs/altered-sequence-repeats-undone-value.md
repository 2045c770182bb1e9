# A value that was drawn after `setval` repeats if another session alters the sequence

Status: fixed

Found by the independent test of [the fix for a crash](sequence-value-repeats-after-crash.md).

Symptom: a block calls `setval('s', 100)` and draws 101. Another session commits `ALTER SEQUENCE s CACHE 5`. After the block's rollback or crash, the sequence gives 101 again. The first holder has not committed.

Cause: a skip names a generation of the sequence, and was ignored for any later one, which may stem from a deliberate reset.

Fix: from cluster version 6, `setval` and RESTART store their generation beside the counter. A skip applies to the current generation unless such a reset has followed its own. It still takes effect only
when its transaction has ended or its site is lost.

Failed attempts: applying the deferred skip at the commit of the alteration. Others then drew after it, and the repetition of the aborted statement set the counter back below their values. Two committed
rows got one value, which is worse, so that fix was undone.

Cost: one more key for each sequence that has been reset. If the alteration has lowered the limit below the skipped values, the sequence is exhausted until the next reset.

Test: `SetvalRollbackTest.concurrentAlterationRepeatsNoValueThatWasDrawnAfterSetval` and `concurrentAlterationSkipsTheDrawnValuesUnlessItSetsTheCounter`. `alterationLeavesOthersBelowAnOpenSetval`
and `repeatedStatementLeavesNoSkipAfterAnAlteration` guard against the failed attempt.
