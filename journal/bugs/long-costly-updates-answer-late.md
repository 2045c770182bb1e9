# Under an overload, updates of several tenths of a second are answered after more than 3 s

Status: open

Found by the independent tests of [the limit on costly updates](costly-updates-all-answer-late.md). Release 0.4.0 has no such limit, and answers all of these loads late.

| Load on two cores of a busy machine | Longest answer | Cause |
| --- | --- | --- |
| 60 clients of 0.9 s | 3.0 to 4 s | A waiter keeps 1.1 s for its execution, however long that takes |
| 60 clients of 0.5 s, beside cheaper updates that saturate the cores | 3.9 s | The same. [The cheaper ones take half of the cores](job-backlog-refuses-cheap-updates.md) |
| The same, if no first execution completes within 1.5 s | 28 s | An unmeasured statement may be a batch job, so all waiters start at their timeout |
| 16 clients of 0.4 s, beside 70 sales a second | 5 to 11 s | Fewer than 32 waiters are not refused. All start at their timeout, and share the cores |
| 60 clients of 1.2 s | 45 s | A statement of over 1 s is a batch job, which is not limited |

Fix: none. Give such a job fewer connections than the site has cores.

Failed attempt: refusing an unmeasured statement during the first 5 s of its execution. That [refused batch jobs](cheap-updates-refuse-batch-job.md), which look the same until a call completes.

Not tried: a shorter wait for a longer execution. Its waiters would then rarely be the oldest, on which [their share](cheap-statements-starve-costly-one.md) depends.
Refusing fewer than 32 waiters would fail a parallel import that does not retry.

Test: `CostlyUpdateLimiterTest.refusesAWaiterWhoseExecutionWouldEndAfterThreeSeconds`, `admitsNoMoreOfAFewClientsThanTheCoresCompleteInThreeSeconds`
and `exemptsAnUnmeasuredStatementBesideCheaperUpdatesOnlyAfterFiveSeconds` are expected to fail.
