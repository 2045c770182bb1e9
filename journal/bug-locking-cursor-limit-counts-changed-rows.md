# The LIMIT of a locking cursor counts skipped rows

Status: open

Found by the review of [an earlier fix](bug-fetch-size-locks-changed-rows.md).

Symptom: after DECLARE with LIMIT 2 FOR UPDATE and a DELETE of the first of four rows, FETCH ALL returns one row. PostgreSQL 15
returns two.

Cause: the cursor applies the LIMIT before it skips the rows that its transaction has changed.

Fix: none.

Test: `OpenSessionBugsTest.lockingCursorSkipsDeletedRowsBeforeItsLimit`, which is expected to fail.
