# Deferred checks exhausted the heap

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: one transaction with 270,000 rows under five deferred foreign keys ended its site with OutOfMemoryError.

Cause: `DeferredConstraints` keeps a check for each distinct value until the commit, and no budget counted them.

Fix: each check is reserved in the site's budget for transactions.

Cost: such a transaction gets 53200.

Test: `SiteProtectionTest.deferredChecksCountTowardTheMemoryBudget`.
