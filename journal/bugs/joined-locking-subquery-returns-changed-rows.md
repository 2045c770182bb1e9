# A cursor returned changed rows of a locking subquery in a join

Status: fixed

Found by a comparison with PostgreSQL 15 after [the fix for views](cursor-on-locking-view-returns-changed-rows.md). 13a8d40 has it too.

Symptom: The cursor returned a row that its own transaction had deleted since DECLARE, as a cursor without FOR UPDATE does. Conversely, with an
outer FOR UPDATE on a limited or sorted subquery, an update of a fetched row hid its remaining join partners. No release had that.

Cause: Only a locking query that runs once skipped rows. One in a join or a condition may run for each outer row, and the outer query checked
each joined row instead.

Fix: Every locking query skips changed rows. One that may run again is planned as volatile, like one with SKIP LOCKED: a join or a WITH query
keeps its rows, and a correlated subquery reads them anew. The outer query does not check those rows again.

Failed attempts: skipping rows without keeping them [lost rows](locked-with-query-loses-cursor-rows.md). Keeping each row's first
result instead still differed from PostgreSQL in correlated subqueries, whose results are cached.

Cost: A transaction with such a cursor, or with a locking cursor on a sorted view, is not replayed. As in PostgreSQL, a join reads all rows of
the subquery, not only those that an index would find for it.

A change before the first FETCH has one right answer. After it, the answer depends on when the plan reads the subquery, in PostgreSQL too: of
354 histories of 59 queries, 90 had several answers under its `enable_` settings. Ordo gave one of them in all but three. In those, an
uncorrelated subquery is in the FROM clause of a correlated one. Ordo reads it once, and PostgreSQL chose to read it for each outer row.

Test: `LockingCursorTest.lockingSubqueryInAJoinSkipsRows`, `everyLockingSubquerySkipsARowThatIsDeletedBeforeTheFirstFetch` and
`lockedRowKeepsItsJoinPartnersAfterAnUpdate`.
