# After a self-join, an escrow read counts for the wrong row

Status: fixed

Found by the independent test of the follow-up fixes at 332acbb.

Symptom: A query returned `a.sold` beside `b.id`, and both rows had equal counters. `SET sold = 100` on row b then stored 105.

Cause: `ReturnedRows` trusted a match of all the table's columns in a result row, although they stemmed from two rows.

Fix: Only [the columns of the same FROM item](repeated-join-misattributes-escrow-read.md) identify the row. If they do not, the row is certified.

Failed attempts: none.

Cost: A sale after such a query gets 40001 beside another sale, if two of the rows that it read have equal counters.

Test: `EscrowReturnedRowsTest.keyFromAnotherSideOfASelfJoinIdentifiesNoRow`.
