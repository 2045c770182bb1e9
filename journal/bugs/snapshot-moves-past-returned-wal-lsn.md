# A snapshot moved past the position that it had returned

Status: fixed

Found by the independent check of histories at e16199f4.

Symptom: a copy after `pg_current_wal_lsn()` in one transaction, and the stream from that position, both had one row.

Cause: a query with a volatile function lets the snapshot advance, and the position is in no read set.

Fix: the function pins the snapshot, unless it serves a query of `pg_replication_slots`.

Failed attempts: none.

Cost: a second call in that transaction returns the same position.

Test: `StreamPositionTest`.
