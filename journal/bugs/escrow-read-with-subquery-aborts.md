# An escrow checkout with a subquery got 40001

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** It aborted although it had selected the key.

**Cause.** With two references to the table, `ReturnedRows` compared only the escrow value.

**Fix.** It first compares all columns.

**Failed attempts.** None.

**Cost.** None.

**Test.** `EscrowReturnedRowsTest`.
