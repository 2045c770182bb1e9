# A repeated query of DDL ignored statement_timeout

Status: fixed

Found by: the independent test of the last fixes.

Symptom: beside other sites' continuous DDL, it answered after 12 s under a timeout of 1 s.

Cause: [its further attempts](parallel-restore-loses-privileges.md) run after its last statement has ended.

Fix: that statement's deadline applies to them.

Cost: without a timeout, DDL waits for as long as other DDL wins, up to 10,000 attempts. An earlier 40001 would make a parallel restore lose
objects.

Test: `ParallelRestoreTest.repeatedScriptObeysStatementTimeout`.
