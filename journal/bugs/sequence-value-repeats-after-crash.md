# A value that was drawn after `setval` repeats after a crash

Status: open

Found by the independent test of recorded bugs at e16199f4.

Symptom: `BEGIN; SELECT setval('s', 100); SELECT nextval('s')` gives 101, the site is killed, and another site later gives 101. The first transaction has not committed.

Cause: `setval` is a write of its transaction, and only [a rollback](rollback-of-setval-repeats-values.md) skips the values that were drawn after it.

Not yet tried: a message before each such draw that names the values, and takes effect only if the site is lost before the transaction ends. Advancing the counter at
once is wrong, because the commit would set it back below the values that other sessions have drawn meanwhile.

Test: `SetvalRollbackTest.crashOfTheSiteRepeatsAValueThatWasDrawnAfterSetval` is expected to fail.
