# A locking portal with side effects returns changed rows

Status: fixed

Found by the review of [an earlier fix](fetch-size-locks-changed-rows.md).

Symptom: a FOR UPDATE query with a fetch size that calls a function such as `set_config` returns a row that its transaction has
deleted since the first fetch. PostgreSQL 15 skips it.

Cause: a portal tracks row versions only after a second execution, which would repeat the side effects.

Fix: the first execution is undone before its first side effect. The query then runs once, as a cursor that computes each row when
it is fetched. So does a query that calls a writing function.

Cost: such a transaction is not replayed, unless a literal LIMIT is within the fetch size or the statement ends its transaction.

Test: `LockingCursorTest`.
