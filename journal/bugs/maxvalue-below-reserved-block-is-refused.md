# A MAXVALUE below a reserved block is refused

Status: fixed

Found by the review of [an earlier fix](sequence-decreases-after-undone-alter.md).

Symptom: after one `nextval`, which returns 1, ALTER SEQUENCE with MAXVALUE 10 gets 22023. PostgreSQL 15 accepts it.

Cause: the limit is checked against the stored counter, which includes the values that sites have reserved and not used.

Fix: before it refuses, ALTER SEQUENCE submits `RecallSequenceValues`. Each site returns its unused values, and the counter takes
back those that were reserved last.

Cost: two new messages, from cluster version 4. A limit below a used value is refused after 1 s. A block that a restart has
discarded counts as used.

Test: `SequenceCounterTest.maxValueMayBeBelowUnusedReservedValues`.
