# In strict mode, a conflict was reported as a cut-off site

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: an autocommit statement that lost a conflict got 25006 at a healthy site.

Cause: the origin's retry began a transaction that had passed no barrier.

Fix: the retry belongs to the same request, and inherits its barrier.

Cost: none.

Test: `ReadFreshnessTest.strictStatementIsRetriedAfterAConflict`.
