# Behind PgBouncer, one client's date order ends the check of another's COPY

Status: open

Found by the independent test of clients at da82c549. Release 0.4.0 has it.

Symptom: after a client with `ISO, DMY` has used a server connection, a COPY of a client without an order stores `04.03.2024` as 3 April, like PostgreSQL, instead of getting 22007.
Before that, a client that has chosen `ISO, MDY` gets 22007.

Cause: a session without an order reports `ISO, MDY`. PgBouncer compares and restores the reported values, so it cannot tell the two states apart.

Fix: none. The default could be reported in another spelling, but every driver reads that value at its login. A `server_reset_query` after each transaction would cost each sale a round trip, and refuse
every client with `ISO, MDY`. Neither was built.

Workaround: load such files without PgBouncer, or write dates as `2024-03-04`.

Test: `CopyTest.restoringTheReportedDateStyleChoosesNoOrder`, which is expected to fail.
