# A SKIP LOCKED query leaked its row lock

Status: fixed

Found by an independent test of clients at e16199f4.

Symptom: a seat stayed locked at all sites after its session had ended, until that site restarted.

Cause: the granted row no longer matched, so the statement restarted without a request. Such a restart forgot the grant without a release.

Fix: the statement keeps its grant over such a restart, and releases any grant that it replaces and the order still has.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.grantedRowThatNoLongerMatchesIsReleased`.
