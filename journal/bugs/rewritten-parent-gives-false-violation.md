# ADD FOREIGN KEY got 23503 for an existing parent, after another session had rewritten the parent table

Status: fixed

Found by: the independent test of the fixes to the core.

Symptom: the statement or its COMMIT got 23503 in place of 40001.

Cause: the build looked for parents in the former storage, and the origin reported that violation before anything had certified the catalog.

Fix: the origin reports 40001 for the error of a row if a schema change has invalidated what its DDL has looked up.

Test: `BuildDependenciesTest.rewriteOfTheParentIsAConflictAndNoViolation`.
