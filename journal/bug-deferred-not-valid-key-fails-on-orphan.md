# A deferred NOT VALID key fails on an older orphan

Status: open

Found by the independent test of SQL at 13a8d40.

Symptom: a transaction that writes a reference and removes it again gets 23503 if an unvalidated older row has the same
value. Nothing is stored.

Cause: a deferred check remembers the value, not the row.

Fix: none yet. A check would have to follow its row through changes of the primary key and rollbacks; one that remembers
only the row key could miss a real violation.

Cost: none.

Test: `DeferredConstraintsTest`, expected to fail.
