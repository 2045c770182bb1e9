# SKIP LOCKED repeated its request behind a waiter

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a query whose only match had a compatible holder and a conflicting waiter answered after 10 s.

Cause: the order passed over the row for its waiter, while the origin looked only at holders, and offered it again.

Fix: the origin skips a passed row that has a waiter.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.scanPassesOverARowThatOnlyAWaiterObstructs`.
