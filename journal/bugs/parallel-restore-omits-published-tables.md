# `pg_restore --jobs` left tables out of their publication

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: one job added a table before another had created the publication.

Cause: `pg_depend` made the membership depend only on its table.

Fix: it depends on the publication too.

Cost: none known.

Test: `ParallelRestoreTest.membersDependOnTheirTables`.
