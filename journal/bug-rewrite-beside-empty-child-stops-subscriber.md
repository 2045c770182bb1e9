# A rewrite that was sent as updates still truncated empty tables

Status: fixed, but open for a conversion that shifts a unique column. Its test,
`ChangeSenderTest.rewriteThatShiftsAUniqueColumnIsSentInAnOrderWithoutDuplicates`, is expected to fail.

Found by: the independent test of the fixes at bf1c2c9.

Symptom: a subscriber refused to truncate an empty child of the rewritten table, to which a table with rows refers.

Cause: the sender removed only the rewritten table from the truncation.

Fix: it keeps an empty table only if that refers to one that is truncated.

Cost: the updates go in key order, so a conversion that permutes a unique column needs the same USING at the subscriber first.

Test: `ChangeSenderTest.rewriteThatIsSentAsUpdatesTruncatesNoEmptyTable`.
