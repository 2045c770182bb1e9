# A MAXVALUE below a reserved block is refused

Status: open

Found by the review of [an earlier fix](bug-sequence-decreases-after-undone-alter.md).

Symptom: after one `nextval`, which returns 1, ALTER SEQUENCE with MAXVALUE 10 gets 22023. PostgreSQL 15 accepts it.

Cause: the limit is checked against the stored counter, which includes the values that sites have reserved and not used.

Fix: none.

Test: `OpenTransactionBugsTest.maxValueMayBeBelowUnusedReservedValues`, which is expected to fail.
