# A statement lost the rest of its scan if its function truncated the table

Status: fixed

Found by the independent test of clients at 71122c50. Release 0.4.0 has it too.

Symptom: `INSERT INTO fares SELECT * FROM staging` copied one of 100 rows if a trigger truncated or rewrote `staging`.

Cause: the writer of a `StatementSnapshot` passed range deletions on without recording them. Only the cursors of routines did that.

Fix: the next read of such a range raises 55006, as in PostgreSQL, unless an exception block has undone the deletion.

Cost: none.

Test: `NestedDdlTest`.
