# After UPDATE ... FROM, an escrow read counted for the wrong row

Status: fixed

Found by a review of [the fix for self-joins](self-join-misattributes-escrow-read.md). 13a8d40 has it too.

Symptom: A statement returned the counter of row 3, and row 2 had an equal one. `SET sold = 0` on row 2 then stored 5 beside a sale.

Cause: `ReturnedRows` did not take UPDATE ... FROM and DELETE ... USING for joins. It also took every changed row with a returned value
for returned, and two copies of one row for two rows.

Fix: A row counts as returned only if no other row that the statement read or wrote matches the same result columns, or if all such rows
were returned by a statement that cannot repeat a row (`ResultShape`). In doubt, the row is certified.

Failed attempts: none.

Cost: A sale after such a statement gets 40001 beside another sale, if the result does not identify its row.

Test: `EscrowReturnedRowsTest.equalValueOfAnotherRowIdentifiesNoRow`.
