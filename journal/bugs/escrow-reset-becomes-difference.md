# A reset of an unseen escrow row became a difference

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** `SET sold = 0` stored 5.

**Cause.** A read counted for every scanned row, and for all rows if the column was indexed.

**Fix.** `ReturnedRows` compares the result with the rows that the statement read, in the table's columns that the result has. A
write is a difference if the row was returned, and absolute if it was not. Where equal values leave that open, the value is
certified.

**Failed attempts.** None.

**Cost.** 40001 in that ambiguous case, if the value has changed. The first write after a scan repeats the scan.

**Test.** `EscrowReturnedRowsTest`.
