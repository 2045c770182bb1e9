# The start of a batch job with 3 connections gave 53000 to updates of 150 ms

Status: fixed

Found by the independent test of the limit on costly updates at 5e574278. A regression of that commit and ff5b9587: release 0.4.0 refuses none of these calls.

Symptom: on two cores, a job that had run before started again. Then 3 orders of 150 ms and 60 sales arrived. One order got 53000 in each of 3 rounds.

Cause: the job counted as unmeasured, and reserved both cores for 2 s. The sales began an overload, which lasted for as long as the orders waited.

Fix: [as for the job's own refusals](cheap-updates-refuse-batch-job.md), a known job reserves no core, and a burst that drains before a timeout is no overload. No order is now refused.

Cost: that of the linked fix. At a job's first run at a site, updates of 0.1 s or more can still wait for 1.5 s, and get 53000 if 32 updates are waiting by then.

Test: `CostlyUpdateLimiterTest.reservesNoCoreForABatchJobThatStartsAgainAfterAPause` and `refusesNothingAfterABurstHasDrained`.
