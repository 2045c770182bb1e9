# The outcome of a build depended on each site's cache of plans

Status: fixed

Found by a review of the charges of `RowMeter`.

Symptom: in `ALTER COLUMN ... TYPE ... USING f(id)`, a site whose sessions had called `f` converted a row that another site refused with 40001.

Cause: planning reserves working memory only on a miss of the plan cache, and a build refuses more than 96 MiB. A statement whose analysis exceeds that can
have a small plan, which a session may cache. A rewrite starts its build before its first change of the catalog, so it shared the sessions' plans.

Fix: `PlanCache` keeps the plans of each limit apart. A build finds only plans that were made within its own limit, so a hit and a miss have the same outcome.
A commit at cluster version 5 has no such limit, and keeps its outcome.

Failed attempts: none. Builds of indexes and checks did not show the bug, because each has a catalog version of its own.

Cost: a rewrite plans the statements of its routines anew, and takes one of the cache's six generations.

Test: `PlanChargeTest`.
