# One old call, long or cheap, disabled the limit for a later burst

Status: open after a long call; fixed after a cheap one

Found by the independent test of the order and the locks. Release 0.4.0 has no such limit.

Symptom: on two cores, one call of a function took 1.4 s, or did no work. After 5 s of idleness, 300 clients called it at once, at 150 ms each. Over 200 answers took more than 3 s, and up to 42 s.

Cause: a cost outside the range of [the limit](costly-updates-all-answer-late.md) exempted its statement, however old it was. The whole burst started before the first completion corrected it.

Fix: a cost under 1 ms counts as unknown after 1.5 s. The next call starts at once, and further ones get a core each until one has completed.

Failed attempt: the same expiry for a cost over 1 s. A batch job then reserved whole cores at each start, so [it](cheap-updates-refuse-batch-job.md) and [other updates](starting-job-refuses-costly-updates.md) got 53000 for work that release 0.4.0 served.
It was undone. Until a call completes, the limiter cannot distinguish such a burst from the job's next run.

Cost: a burst within 1.5 s of a cheap call is still limited only from its first completion.

Test: `CostlyUpdateLimiterTest.grantsNoBurstAfterAnOldCheapExecution`. `grantsNoBurstAfterAnOldLongExecution` is expected to fail.
