# A range reservation in one statement included values of other sites

Status: fixed

Found by the independent test of the follow-up fixes at 332acbb. 13a8d40 has it too.

Symptom: `setval(s, nextval(s) + 99)` reserved 2 to 101 after another site had drawn 33.

Cause: It silently became a plain `setval` with CYCLE, after a read of `last_value`, after an ALTER SEQUENCE of the same transaction, with
`nextval` in a subquery, or if 99 was no multiple of the increment.

Fix: All five claim their range. The earlier reads of the counter leave the read set, as the later ones did, because the claim itself
changes it. A target between two values moves the counter only if no site has reserved later ones.

Failed attempts: none.

Cost: As in PostgreSQL, such a transaction's read of `last_value` is not serializable.

Test: `SequenceCounterTest.everyKindOfRangeExcludesDrawsBeforeItsCommit`, `SetvalRollbackTest.rangeReservationOfACyclicSequenceRepeatsNoValue`.
