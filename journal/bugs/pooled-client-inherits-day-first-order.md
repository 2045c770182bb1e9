# Behind PgBouncer, a pgjdbc client inherits another client's DMY

Status: open

Found by the test of [the fix for the other clients](pgbouncer-chooses-date-order.md), with all 36 pairs of six ways to set a style. Release 0.4.0 has it.

Symptom: after a client with `ISO, DMY` has used a server connection, a client with the start-up value `DateStyle=ISO` reads `04.03.2024` as 4 March. Its COPY does not get 22007.

Cause: PgBouncer restores that value with `SET DateStyle='ISO'`, which keeps the order, as in PostgreSQL.

Attempt: that statement now ends an explicit MDY, which only enables the check of COPY. It cannot end DMY too: the server cannot tell it from the client's own statement, after which
literals would silently swap day and month. `CopyTest.ambiguousDateNeedsAnExplicitOrder` requires PostgreSQL's behaviour there.

Workaround: run `SET DateStyle = 'ISO, MDY'` in such a client, or give the clients with DMY their own pool.

Test: `CopyTest.restoringAStyleWithoutOrderEndsADayFirstOrder` is expected to fail.
