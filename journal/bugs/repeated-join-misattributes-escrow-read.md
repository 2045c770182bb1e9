# After a repeated join, a selected key did not identify its escrow row

Status: fixed

Found by the independent test of clients at 36ccae7. No release had the bug.

Symptom: A checkout that read a trip joined with two stations got 40001, if the scan passed another trip with an equal counter.

Cause: [The fix for self-joins](self-join-misattributes-escrow-read.md) compared only the value whenever any name occurred twice.

Fix: The planner gives each result column the `scanId` of its FROM item, and `ReturnedRows` compares the columns of that item.

Failed attempts: none.

Cost: none.

Test: `EscrowReturnedRowsTest.identifiesRowsWithEqualValuesByTheirKeysOrTheirCount`.
