# `pg_restore --jobs` left tables empty beside the DDL of other jobs

Status: fixed

Found by the check of [the fix for index builds](parallel-restore-omits-indexes.md).

Symptom: the COMMIT of each load got 40001.

Cause: `pg_depend` had no rows for indexes, constraints and triggers, so an archive let them be created during their table's load.
A trigger or publication on any other table conflicts with a load too.

Fix: `pg_depend` has those rows. After a conflict, COMMIT repeats a load that followed TRUNCATE, if its table is unchanged and
empty. While no slot exists, a publication does not keep it from being staged.

Cost: such a load keeps up to 32 MiB of rows until its block ends.

Test: `ParallelRestoreTest.membersDependOnTheirTables` and `loadIsRepeatedUnlessItsTableHasChanged`.
