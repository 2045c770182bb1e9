# COPY of a PostgreSQL dump removes a leading U+FEFF

Status: fixed

Found by the review of [an earlier fix](dump-round-trip-strips-bom.md).

Symptom: a table's first value loses a leading U+FEFF, without an error. PostgreSQL 15 keeps it.

Cause: PostgreSQL writes that character without an escape, and COPY FROM skips it as a byte order mark.

Fix: COPY keeps the character if the statement has a dump's form, with a schema, a column list and no options, and either the
session has the empty `search_path` that a dump sets or the first 256 KiB of data hold the `\.` marker. A saved file has neither.

Rejected: skipping the mark only in CSV, since spreadsheets save tab-separated files with one too.

Cost: none.

Test: `ByteOrderMarkTest`.
