# `pg_restore --jobs` left large tables empty

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: a table of 1.6 million rows got 54000.

Cause: each job sends BEGIN, TRUNCATE, COPY and COMMIT, and only a COPY that was a transaction of its own was staged.

Fix: a COPY is staged too if its block has only truncated the same, empty table. The hidden parts commit during the COPY. The step
that checks the table's emptiness again and shows the rows stays in the block, and COMMIT repeats it after a conflict unless other
statements have followed. Parts in the middle no longer conflict with DDL on other tables.

Cost: such a block's later statements run on a newer snapshot than its TRUNCATE, and its COMMIT then conflicts with any concurrent
DDL.

Test: `LargeCopyTest.loadAfterTruncateInABlockIsStagedUntilTheCommit` and `blockContinuesAfterItsStagedLoadAndCanRollItBack`.
