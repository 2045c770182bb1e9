# A deferred NOT VALID key fails on an older orphan

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a transaction that writes a reference and removes it again gets 23503 if an unvalidated older row has the same
value. Nothing is stored.

Cause: a deferred check remembers the value, not the row.

Fix: the check of an unvalidated key also remembers its rows, and a row that moves is recorded again. It passes if none of them
has the value any more. After a change of the parent or a rewrite of the table, every row counts.

Cost: one row key in memory for each such write.

Test: `DeferredConstraintsTest`.
