# A rollback of setval repeats later sequence values

Status: open

Found by the review of [an earlier fix](bug-sequence-values-repeat-after-rollback.md).

Symptom: after `setval` to 100, `nextval` (101) and ROLLBACK, the sequence is in its earlier state and can return 101 again.
PostgreSQL 15 returns 102. A rollback of RESTART undoes later values in PostgreSQL too.

Cause: `setval` is a write of its transaction, and so is the counter after it.

Fix: none.

Test: `OpenTransactionBugsTest.rollbackOfSetvalKeepsLaterNextvalCalls`, which is expected to fail.
