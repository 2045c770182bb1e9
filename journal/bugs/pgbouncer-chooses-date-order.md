# Behind PgBouncer, one client's date order ended the check of another's COPY

Status: fixed, except for [a client whose start-up style has no order](pooled-client-inherits-day-first-order.md)

Found by the independent test of clients at da82c549. Release 0.4.0 has it.

Symptom: after a client with `ISO, DMY` had used a server connection, a COPY of a client without an order stored `04.03.2024` as 3 April, like PostgreSQL, instead of getting 22007.
Before that, a client that had chosen `ISO, MDY` got 22007.

Cause: a session without an order reported `ISO, MDY`. PgBouncer compares and restores the reported values, so it could not tell the two states apart.

Fix: a session whose start-up packet has a `DateStyle` reports that state as `ISO,  MDY`, with two spaces, and a SET of that text restores it. The packaged `pgbouncer.ini` sends `datestyle=ISO`.
In such a session, a style without an order ends an explicit MDY, since PgBouncer sets `ISO` for each pgjdbc client. `SHOW` is unchanged.

Rejected without a prototype: the new spelling for all sessions. A running PgBouncer keeps the value of its first login, so after an upgrade it would choose MDY for every client.

**Cost:** pgjdbc sees the second space. An existing `pgbouncer.ini` keeps the bug until it gets that parameter, which needs this release at all sites and a restart of PgBouncer.

Test: `CopyTest.restoringTheReportedDateStyleChoosesNoOrder`, `explicitOrderIsReportedDifferentlyFromTheDefault` and `styleWithoutOrderEndsAnExplicitMonthFirstOrder`.
