# A cursor returns changed rows of a locking subquery in a join

Status: open

Found by a comparison with PostgreSQL 15 after [the fix for views](bug-cursor-on-locking-view-returns-changed-rows.md). 13a8d40 has it too.

Symptom: The cursor returns a row that its own transaction has deleted since DECLARE, as a cursor without FOR UPDATE does. PostgreSQL
skips it, unless its plan has read the subquery earlier.

Cause: Only a locking query that runs once skips rows. One in a join or a condition may run for each outer row.

Fix: None. FOR UPDATE on the outer query avoids it.

Failed attempts: skipping rows in every locking subquery [lost rows](bug-locked-with-query-loses-cursor-rows.md).

Test: `LockingCursorTest.lockingSubqueryInAJoinSkipsRows` is expected to fail.
