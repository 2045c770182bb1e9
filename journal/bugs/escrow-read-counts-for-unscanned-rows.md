# An escrow read with an adaptive plan counted for all rows

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** Blind writes of 50 and of 0 left 45.

**Cause.** Any unrecorded read, as of a trial or of SKIP LOCKED, made the read count for all rows.

**Fix.** `ReturnedRows` compares the result with the rows that the statement read, in the table's columns that the result has. A
write is a difference if the row was returned, and absolute if it was not. Where equal values leave that open, the value is
certified.

**Failed attempts.** None.

**Cost.** 40001 in that ambiguous case, if the value has changed. The first write after a scan repeats the scan.

**Test.** `EscrowReturnedRowsTest`.
