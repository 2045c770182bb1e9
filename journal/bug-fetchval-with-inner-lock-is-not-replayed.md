# A locking query with more rows than its fetch size is not replayed

Status: open

Found by the independent attack on the SQL fixes.

Symptom: `fetchval` of such a query gets 40001 on a hot row or an escrow column. 0.2.0 commits.

Cause: to skip the rows that its transaction changes, it runs as [a cursor](bug-locking-cursor-limit-counts-changed-rows.md).

Fix: none. It would have to become a cursor only when it is resumed. `LIMIT 1` avoids it.

Cost: none.

Test: `SuspendedPortalReplayTest`, which is expected to fail.
