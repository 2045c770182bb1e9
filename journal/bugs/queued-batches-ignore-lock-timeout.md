# Large batches of SKIP LOCKED ignored the lock timeout

Status: fixed

Found by the independent test of row locks.

**Symptom.** 190 workers with `LIMIT 1000 FOR UPDATE SKIP LOCKED` got no answer in 60 s.

**Cause.** `BatchPermits` granted each permit after 30 s in any case. A long queue was then admitted at once, and all of its scans competed for the same rows.

**Fix.** A waiter fails with 55P03 at its lock timeout.

**Cost.** A statement that holds a permit for 30 s now makes the batches behind it fail.

**Test.** `BatchPermitsTest`.
