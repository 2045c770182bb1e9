# The limit on costly updates refused what the cores could carry

Status: fixed

Found by the independent test of [that limit](costly-updates-all-answer-late.md), where it refused 133 of a batch job's 197 statements. That job was not kept, so these cases
were run in its place at da82c549, on three sites with two cores each.

| Symptom | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A job whose statements sleep for seconds got 53000, although no refusal could bring it within 3 s | Only CPU time counted toward the 1 s of a batch job | `pg_sleep` counts too | 36 of 120 refused | None |
| A burst that the cores finish in 2 s got 53000 | The timeout of 1.5 s was fixed | It grows by up to 0.6 s while the rate of grants would drain the whole queue by then | 30 of 120 refused | None |
| Updates of a few milliseconds waited behind a job's backlog, up to their timeout | One queue served all statements in order | The statement with the least share of the cores is next | 1.6 s | 0.2 s |
| `DO` bodies that vary in a string escaped the limit | Only their digits were left out of the key | The body is normalized like a statement | 150 answers, in up to 31 s | 140 refused, all within 2.5 s |

What is still refused: 32 or more clients whose statements need more than about 2 s of all cores together. Release 0.4.0 accepted those, and answered all of them late:
50 clients with 0.2 s of CPU time each got their answers after 6.4 s. A job must retry 53000, or use fewer than 32 connections.

Cost: near the capacity, an answer or a refusal comes up to 0.6 s later. Nothing limits statements that sleep for a second. `DO` bodies that differ only in the string of an `EXECUTE` share one cost.

Test: `CostlyUpdateRefusalTest.refusesNoBatchJobThatSleepsForSeconds` and `refusesACostlyBlockThatVariesInAString`; `CostlyUpdateLimiterTest.waitsBeyondTheTimeoutWhileTheQueueDrains` and
`grantsACheaperStatementBeforeTheBacklogOfACostlyOne`.
