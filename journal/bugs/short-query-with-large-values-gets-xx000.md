# A short query with large values got XX000

Status: fixed

Found by the independent test of SQL at e16199f4.

Symptom: "Self-suppression not permitted" outside a transaction block.

Cause: the query needed a transaction for its memory. While that exception closed the cursors, a release of memory asked for a reservation again, and
threw the same instance.

Fix: a release never reserves.

Cost: none.

Test: `ValidStatementsTest.shortQueryHoldsLargeValuesBelowAnotherOperator`.
