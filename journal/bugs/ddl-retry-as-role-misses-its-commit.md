# A retried CREATE TABLE after SET ROLE got 42P07 instead of OD001

Status: fixed

Found by an independent test of request ids. No release has it.

Symptom: a transaction with a request id and `SET LOCAL ROLE` created a table. Its retry failed on that table.

Cause: [the error waits](request-result-shows-hidden-row.md) until the attempt uses a relation, which DDL does not report.

Fix: an attempt that fails while the error is deferred gets OD001 if its present role has committed the id.

Cost: none.

Test: `RequestOutcomeTest.retryOfDdlAsARoleLearnsOfTheCommit`.
