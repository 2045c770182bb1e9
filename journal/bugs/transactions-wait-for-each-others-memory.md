# Transactions waited for each other's memory

Status: fixed

Found by a review of the known issues at da82c549.

Symptom: several sessions that wrote wide rows at the limit of a small heap got 53200 only after over 30 s.

Cause: a transaction that grew beside pinned rows waited for the heap for up to 20 s each time, even if the other holders waited too.

Fix: if several waiters hold most reservations, and no commit or flush is about to free heap, the largest gets 53200 after 1.5 s.

Failed attempts: a limit on the sum of the waits would fail long loads, which wait for each flush. It was not built.

Cost: the store does not know whose snapshot pins its rows. So one of those waiters also fails if a reader pins them, and would have ended within 20 s. A single waiter still waits that long.

Test: `MemoryWaitTest`.
