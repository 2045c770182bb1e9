# SKIP LOCKED returns claimed rows out of their ORDER BY

Status: open

Found by [the review of changed tests](../measurements/fault-test-review.md#tests-that-changed-before-040), when `SerialComparisonTest` also compared the order of such rows.
All four seeds failed, on real processes.

Symptom: outside a transaction block, `SELECT ... ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED` returned the ids 6, 3, 4. A limit of 12 gave 12, 8, 9, 10. The rows themselves are valid.
The guide calls the order of allocation approximate, but [the invariant](../../docs/internals/invariant.md#skip-locked) permits only the omission of rows.

Cause: a claim defers a row of another site's share, or one that has changed since the snapshot. `LockRows` returns deferred rows after later ones, and nothing sorts them again.

Fix: none yet. A replay returns its rows in an order too, so a fix must keep the results of logged entries.

Failed attempts: none.

Test: `ClaimOrderTest`, which is expected to fail. The serial comparison ignores the order of these rows.
