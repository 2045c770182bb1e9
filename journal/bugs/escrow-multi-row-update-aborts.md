# An escrow update of several rows aborted

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** `SET sold = sold + 1 WHERE leg IN (1, 2)` got 40001 from any concurrent sale.

**Cause.** The new values were buffered, so replay could not evaluate the expression for the old value.

**Fix.** From cluster version 4, an escrow column's expression is evaluated after the buffer if it depends on the row alone.

**Failed attempts.** None.

**Cost.** None. In an update of several rows without FROM, an expression with a subquery or a user-defined function still
conflicts.

**Test.** `EscrowReturnedRowsTest`.
