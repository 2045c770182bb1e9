# The LIMIT of a locking cursor counts skipped rows

Status: fixed

Found by the review of [an earlier fix](fetch-size-locks-changed-rows.md).

Symptom: after DECLARE with LIMIT 2 FOR UPDATE and a DELETE of the first of four rows, FETCH ALL returns one row. PostgreSQL 15
returns two.

Cause: the cursor applies the LIMIT before it skips the rows that its transaction has changed.

Fix: every locking cursor or suspended portal with LIMIT or OFFSET computes its rows when they are fetched. `RowsUnchanged` now
filters between the sort and the limit, so changes between two fetches do not count either.
`LockableRows` finds the locked rows of views and subqueries, which were never skipped. A locking clause in a subquery or WITH query
has the same effect if that is [the only FROM item](locked-with-query-loses-cursor-rows.md).

Cost: its transaction is not replayed, and its sort keeps all rows. So `fetchval` of a locking subquery with several rows now gets
40001 on a hot row, as that of a plain locking query does. `LIMIT 1` avoids that.

Test: `LockingCursorTest`.
