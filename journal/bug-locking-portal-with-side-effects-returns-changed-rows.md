# A locking portal with side effects returns changed rows

Status: open

Found by the review of [an earlier fix](bug-fetch-size-locks-changed-rows.md).

Symptom: a FOR UPDATE query with a fetch size that calls a function such as `set_config` returns a row that its transaction has
deleted since the first fetch. PostgreSQL 15 skips it.

Cause: a portal tracks row versions only after a second execution, which would repeat the side effects.

Fix: none.

Test: `OpenSessionBugsTest.lockingPortalWithSideEffectsSkipsRowsThatItsTransactionHasDeleted`, which is expected to fail.
