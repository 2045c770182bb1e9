# One call that slept for a second disabled the limit for all calls of its statement

Status: fixed

Found by the independent test of [an earlier fix](costly-update-limit-refuses-falsely.md) at 2dd58d67, which caused it.

Symptom: 300 clients on two cores called a function of 60 ms, and one call in ten also slept for 1 s. Of the other calls, 384 of 403 took over 3 s, and up to 11.5 s.

Cause: one execution of over 1 s made the statement a batch job until its next completion, so all arrivals and all waiters at their timeout were admitted.

Fix: a long execution counts only if the statement has had no limited one for 1.5 s and three times its cost. The same load now has no answer after 2.2 s.

Cost: under an overload, a job can get 53000 if some of its executions take less than 1 s.

Test: `CostlyUpdateLimiterTest.exemptsAStatementOnlyIfAllOfItsRecentExecutionsWereLong`.
