# One old call, long or cheap, disabled the limit for a later burst

Status: fixed

Found by the independent test of the order and the locks. Release 0.4.0 has no such limit.

Symptom: on two cores, one call of a function took 1.4 s, or did no work. After 5 s of idleness, 300 clients called it at once, at 150 ms each. Over 200 answers took more than 3 s, and up to 42 s.

Cause: a cost outside the range of [the limit](costly-updates-all-answer-late.md) exempted its statement, however old it was. The whole burst started before the first completion corrected it.

Fix: such a cost counts as unknown after 1.5 s. The next call starts at once, and further ones get a core each until one has completed.

Cost: after a pause, concurrent calls of a batch job start up to 1.5 s later, as its first ones do. A burst within 1.5 s of an exempt call is still limited only from its first completion.

Test: `CostlyUpdateLimiterTest.grantsNoBurstAfterAnOldExecutionThatWasNotLimited`.
