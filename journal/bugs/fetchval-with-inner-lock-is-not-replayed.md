# A locking query with more rows than its fetch size was not replayed

Status: fixed

Found by the independent attack on the SQL fixes.

Symptom: `fetchval` of such a query got 40001 on a hot row or an escrow column. 0.2.0 commits.

Cause: to skip the rows that its transaction changes, it runs as [a cursor](locking-cursor-limit-counts-changed-rows.md).

Fix: the query has also run as a plain statement. `ReplayableCursor` leaves the cursor's reads out while it returns the same rows, so
that only this statement is certified or replayed. At the first different row, all reads are certified.

Failed attempts: none.

Cost: a transaction that [fetches again after an update](replayed-portal-is-not-serializable.md) is not replayed. 0.2.0 replayed it, but skipped no row.

Test: `SuspendedPortalReplayTest`.
