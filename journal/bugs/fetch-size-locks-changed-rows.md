# FOR UPDATE with a fetch size returned deleted rows

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: a suspended portal returned rows that its transaction had deleted since. PostgreSQL and DECLARE skip them.

Cause: only DECLARE tracked the versions of the locked rows.

Fix: a locking query with more rows than its limit starts again as such a cursor, before any row is sent. One that calls a
function with side effects must not run twice, and has [its own fix](locking-portal-with-side-effects-returns-changed-rows.md).

Cost: such a query runs twice, on a worker, and is not replayed.

Test: `CursorStateTest.lockingPortalSkipsRowsThatItsTransactionHasDeleted`.
