# Cheap statements starved a costly one, whose calls then all started at once

Status: fixed

Found by the independent test of [an earlier fix](costly-update-limit-refuses-falsely.md) at 2dd58d67, which caused it.

Symptom: on two cores, 80 clients called six functions of 10 ms, and 60 called one of 120 ms. Sixty of the costly calls took up to 10 s. With four such clients, a fifth or more of their calls got 53000.

Cause: the statement with the least share of the cores was always next, and one of the cheap ones always had less. The costly statement's cost then expired, so its waiters were all admitted at their timeout.

Fix: later updates pass a statement's oldest waiters only until they have cost as much as one of them, or 250 ms. A cost expires later by three times itself.
The same loads now have no answer after 2.5 s, and the four clients are refused only if the cheap ones are too.

Failed attempt: one count for the whole queue. Costlier waiters timed out before it reached their cost, and each cheap one at the head reset it.

Cost: beside a job's backlog, cheaper updates get [about half of the cores](job-backlog-refuses-cheap-updates.md). Their excess gets 53000.

Test: `CostlyUpdateLimiterTest.grantsTheOldestWaiterAfterALimitedAmountOfCheaperWork`, `grantsAStatementWhoseEarlierWaitersWerePassed` and `keepsAHighCostForLongerThanOneExecutionTakes`.
