# A staged COPY in a block checked a deferred key early

Status: fixed

Found by the independent test of SQL after the fixes.

Symptom: it got 23505 for a duplicate that the block would have deleted. No release had the bug.

Cause: [staging in a block](parallel-restore-leaves-table-empty.md) commits parts, and each commit checks deferred keys.

Fix: a block does not stage a load into a table with a deferred key.

Cost: none.

Test: `LargeCopyTest.blockCanRemoveADuplicateOfADeferredKeyAfterItsLoad`.
