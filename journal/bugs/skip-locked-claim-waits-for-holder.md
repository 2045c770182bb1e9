# With `wait`, a claim that wrote its row waited for another worker's job

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: of six simultaneous `UPDATE ... WHERE id = (SELECT ... SKIP LOCKED)`, five waited for the first, beside 500 free jobs.

Cause: the first attempt wrote its tentative row, which made that a required lock.

Fix: the waiting locks that follow a tentative row are left out of the request. The attempt after the choice finds those that it really needs.

Failed attempts: none.

Cost: with `wait`, a claim that also writes other rows takes a second commit latency.

Test: `StatementLockTest.simultaneousClaimsThatWriteDoNotWait`.
