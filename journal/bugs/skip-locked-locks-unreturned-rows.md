# Each further SKIP LOCKED scan of a statement locked another row

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a lateral join that returned one job locked all 20.

Cause: each scan asked for its own tentative row, and the order gave them different ones.

Fix: the scans of an attempt share their tentative rows.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.repeatedScanLocksOnlyTheRowThatItReturns`.
