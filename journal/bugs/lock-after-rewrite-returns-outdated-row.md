# A locking clause after a rewrite returns the row as it was before its previous holder

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: a block changes a column's type. Another session pays an order and commits. `FOR UPDATE` in the block then returns that order as unpaid, and only its COMMIT gets 40001.

Cause: the statement reads the output of the build, which belongs to the pinned snapshot. The comparison with the state at the grant covered only stored rows.

Fix: if the source has changed before the grant, the site computes the output for that state too, and compares each row that is read. A difference gives 40001 at the statement. A statement that
cannot run again gets 40001 for any change of the source.

Failed attempts: the first fix missed a row that the transaction had updated, which is read from its own writes, and the entries of a new index. All outputs are compared now.

Rejected: 40001 for any change in all cases. It would refuse the locks on unchanged rows, which worked.

Cost: such a statement scans the source, and may compute the rewrite once more while it holds the table's lock.

Test: `RewriteLockTest.lockAfterARewriteReturnsNoOutdatedRow`, `lockAfterARewriteReturnsNoOutdatedOwnRow`, `readOfANewIndexAfterALockMissesNoRow`.
