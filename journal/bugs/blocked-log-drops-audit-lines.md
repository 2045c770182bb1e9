# A blocked log dropped the lines of the audit log

Status: fixed

Found by the independent review of the records at e16199f4.

Symptom: while the reader of a site's standard error lagged, DDL and changes of roles ran without a line. A flood of failed logins could fill the queue.

Cause: all lines shared one queue of 2,048, which drops what exceeds it.

Fix: statements and logins each have a share of 8 MB. A statement whose line does not fit gets 53000 before it runs.

Failed attempts: none. Logins beyond their share are still only counted, since refusing them would let a blocked log stop all sales.

Cost: up to 16 MB of heap while the log is blocked.

Test: `NonBlockingOutputStreamTest.keepsOrRefusesEachAuditedStatementWhileTheTargetIsBlocked`.
