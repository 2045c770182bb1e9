# COPY of a PostgreSQL dump removes a leading U+FEFF

Status: open

Found by the review of [an earlier fix](bug-dump-round-trip-strips-bom.md).

Symptom: a table's first value loses a leading U+FEFF, without an error. PostgreSQL 15 keeps it.

Cause: PostgreSQL writes that character without an escape, and COPY FROM skips it as a byte order mark.

Fix: none.

Test: `OpenSessionBugsTest.copyOfAPostgresDumpKeepsALeadingByteOrderMark`, which is expected to fail.
