# A setval beside two updates stopped a subscriber

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: the subscriber repeated 23505.

Cause: a transaction with DDL, TRUNCATE or `setval` was sent as net writes in key order.

Fix: the writes to published tables that keep their storage follow the net writes in their original order. Like any stored row, they decode
under the final schema.

Test: `ChangeSenderTest.transactionWithDdlKeepsTheOrderOfItsStatements`.
