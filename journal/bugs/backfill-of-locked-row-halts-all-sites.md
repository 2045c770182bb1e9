# A backfill beside another new column and a row lock ended every site

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a block added a column and filled it in 40,000 rows. Meanwhile another session added a column, and a third locked one row. At the COMMIT, all sites exited with
`IndexOutOfBoundsException`, and did so again after each restart.

Cause: a commit in chunks was checked against the row locks before its reads were certified. That check decodes the written rows with the current catalog, in which the
new column's id had another type.

Fix: if the catalog has changed, the reads are certified first. A row that the current catalog cannot decode needs the strongest lock, and throws nothing.
The commit aborts on either path, so no cluster version gates this, and a cluster that has halted starts with this release.

Failed attempts: none.

Cost: none.

Test: `LockAgreementTest.backfillBesideAnotherNewColumnAndALockedRowAborts`.
