# A migration whose site pauses gets an error about an advisory lock

Status: fixed

Found by the independent check of release 0.4.0.

Symptom: a site drops out of the view during an index build. The migration gets 55000, "the session lost an advisory lock", although its client has taken none, and does not retry.

Cause: builds and `LOCK TABLE` exclude each other through an internal advisory lock, whose loss had the error of a client's lock.

Fix: if the session holds no advisory lock of its own, its site reports 40001, as for a lost row lock.

Cost: none is known, and none was measured.

Test: `LostLockTest.onlyTheLossOfTheClientsOwnLockNamesAnAdvisoryLock`.
