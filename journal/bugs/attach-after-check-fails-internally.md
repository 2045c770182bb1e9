# A small table with a new CHECK and a new parent gets XX000 beside a writer

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: one block adds a CHECK to a table of up to 1,000 rows, creates a partitioned table and attaches the former. If a row changes meanwhile, COMMIT gets XX000. With an index, the apply threads log that exception.

Cause: the definition with which the changed rows are checked named the new parent, which the committed catalog lacks.

Fix: that definition has no bounds. The attachment's own scan certifies them, so such a block gets 40001 beside a writer.

Cost: none is known, and none was measured.

Test: `BuildDependenciesTest.smallTableThatGetsANewParentConflictsWithARowOutsideItsBounds`.
