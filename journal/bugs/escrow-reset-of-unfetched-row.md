# An escrow row that a cursor had not delivered counted as read

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** `SET sold = 0` stored 5.

**Cause.** All buffered rows counted as returned.

**Fix.** Only fetched rows count.

**Failed attempts.** None.

**Cost.** None.

**Test.** `EscrowReturnedRowsTest`.
