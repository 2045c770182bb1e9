# `SKIP LOCKED` on a partitioned table got XX000 in a routine

Status: fixed

Found by the recording of the frozen logs at e16199f4.

Symptom: `IllegalArgumentException: fromKey > toKey` in a loop over `ORDER BY ... LIMIT 3 FOR UPDATE SKIP LOCKED`.

Cause: the attempt after a grant scans the intersection of its range with the granted keys. For a partition without such a key, that ended before it began.

Fix: `KeyRange.intersect` returns an empty range then.

Failed attempts: none.

Cost: none.

Test: `PartitionedClaimTest`.
