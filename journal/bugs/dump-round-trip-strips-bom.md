# A dump and its restore removed a leading U+FEFF

Status: fixed

Found by the independent test of suspected bugs at 13a8d40.

Symptom: a table's first value lost that character.

Cause: COPY FROM skips a byte order mark, as documented, and COPY TO wrote the value as one.

Fix: COPY TO escapes or quotes that value, in a form that PostgreSQL reads too. A file of another program that starts with U+FEFF
is taken to have a byte order mark, unless it is [a dump](postgres-dump-loses-leading-bom.md).

Cost: none.

Test: `CopyRoundTripTest`.
