# SKIP LOCKED returns claimed rows out of their ORDER BY

Status: fixed

Found by [the review of changed tests](../measurements/fault-test-review.md#tests-that-changed-before-040), when `SerialComparisonTest` also compared the order of such rows.
All four seeds failed, on real processes.

Symptom: outside a transaction block, `SELECT ... ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED` returned the ids 6, 3, 4. A limit of 12 gave 12, 8, 9, 10. The rows themselves are valid.
The guide calls the order of allocation approximate, but [the invariant](../../docs/internals/invariant.md#skip-locked) permits only the omission of rows.

Cause: a claim defers a row of another site's share, or one that has changed since the snapshot. `LockRows` returns deferred rows after later ones, and nothing sorts them again.

Fix: `LockRows` buffers a row that is claimed while an earlier one is deferred. It returns that row once the earlier ones are decided, or once it has
as many rows as LIMIT and OFFSET need. Deferred and buffered rows together stay within 1,024. A query without a LIMIT of its own, or with a volatile one, defers no claim.
A replay never defers a row, so its results are unchanged, and the fix needs no cluster version.

Failed attempts: none.

Cost: a claiming query that only its consumer limits, such as an outer LIMIT or a cursor with `ordo.row_locks = off`, no longer prefers its site's share, so sites collide more often.
A consumer that stops before the query's LIMIT may leave rows claimed that it has not fetched.

Test: `ClaimOrderTest`. The serial comparison still ignores the order of these rows.
