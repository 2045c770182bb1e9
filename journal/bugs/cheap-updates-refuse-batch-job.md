# Beside a few cheap updates, a batch job got 53000 at each start

Status: fixed

Found by the independent test of the limit on costly updates at 5e574278. A regression of that commit and ff5b9587: release 0.4.0 refuses none of these calls.

Symptom: on two cores, a job that had run before started again. Of 8 calls of 2 s, 3 got 53000 when 60 sales arrived once. Of 36 calls of 1.3 s, 31 got it beside 2 sales a second.

| Cause in `CostlyUpdateLimiter` | Fix |
| --- | --- |
| A job counted as unmeasured 1.5 s after its last call | Undone: only a cheap cost expires |
| Beside cheaper updates, an unmeasured statement was refused during its first 5 s | Undone: it is never refused |
| 32 waiters at any moment began an overload, which the job's own waiters prolonged after the sales had drained | An overload begins only if 32 are waiting at a timeout |

Both loads now have no refusal. Nor have 4 connections of 0.6 s beside 60 sales every 2 s, where the third cause had refused 3 of 20 calls.

Cost: two loads are answered late again, as by release 0.4.0: [a burst after an old long call](old-call-disables-costly-update-limit.md), and [a wide job that starts beside cheaper updates](long-costly-updates-answer-late.md).
A burst that shrinks below 32 waiters before its first timeout is answered late instead of refused. A job of under 1 s a call can still get 53000 if its wait times out while 32 other updates are waiting.

Test: in `CostlyUpdateLimiterTest`, `reservesNoCoreForABatchJobThatStartsAgainAfterAPause`, `refusesNoNewBatchJobBesideCheaperUpdates`, `refusesNothingAfterABurstHasDrained` and `refusesTheLastWaitersOfAnOverloadButNoLaterOne`.
