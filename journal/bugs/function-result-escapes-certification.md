# A function's result was exempt like an escrow column

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** Two transactions each took the last seat, by a count in a function that returns `SETOF event`.

**Cause.** The result's columns carried the oid of the row type's table, which `EscrowReads` takes for a plain column.

**Fix.** The binder marks them as computed, and their result columns name no table.

**Failed attempts.** None.

**Cost.** An escrow value that is read through such a function is certified.

**Test.** `EscrowReturnedRowsTest`.
