# Escrow reads were attributed to the wrong rows

Status: fixed

Found by the independent test of the core at 784a217.

Symptom: a write after an index-only read erased concurrent sales, and `SET sold = 0` after MOVE stored 5.

Cause: the rows of a scan were listed without the transaction's own index entries, and skipped rows counted as received.

Fix: `ReturnedRows` includes those entries, and MOVE marks its rows.

Cost: none.

Test: `EscrowTrackingTest`.
