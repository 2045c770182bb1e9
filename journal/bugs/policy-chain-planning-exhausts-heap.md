# Planning a chain of policies exhausted the heap

Status: fixed

Found by: the independent test of access control at e16199f4.

Symptom: `SELECT` on the first of 50 empty tables, each with a policy of two subqueries on the next, ended its site with `OutOfMemoryError`.

Cause: each query of a plan retains sets of slots that are as long as the highest slot, so their total is quadratic. The reservation counted a fixed size for
each step.

Fix: `PlanningBudget.chargeSlotSets` counts them, so the statement gets 53200. A build, which reserves nothing at its site, gives up beyond 96 MiB, and only one
thread of all builds has a row that takes over 8 MiB.

Planning also ran before the statement's deadline was set. It now has a `statement_timeout` of its own.

Test: `WorkingMemoryTest.planOfManySubqueriesCountsItsSetsOfSlots` and `planningObeysTheStatementTimeout`.
