# Beside an overloading job, cheap updates got 53000

Status: fixed for cheap updates that need up to half of the cores

Found by the independent test of the last fixes at 9b2b03a5. It was a cost of [the limit's fairness](cheap-statements-starve-costly-one.md).

Symptom: on two cores, 16 clients call a function of 0.4 s beside 70 sales a second. Of those, 11 to 21% got 53000, and their median took 1.4 s. Release 0.4.0 refuses none and takes 0.1 s, but answers the job after 9 s.

Cause: two of the job's permits fill the capacity of `CostlyUpdateLimiter`, and those granted at their timeout exceed it. No sale started until they had ended or expired.

Fix: one cheaper update may run beside each one that has a whole core, so each kind gets half of the cores. Since that slows the job, its permits then expire after twice the time.
The same load now has no refused sale in two runs, with medians of 0.2 and 0.3 s on a busy machine.

| Failed attempt | Result |
| --- | --- |
| No additional permit in the first second of an unmeasured execution | With 60 clients, no first execution of the job completed before the timeout. All 60 then started at once, and took 28 s |
| An unmeasured statement counts as a batch job only once an execution has run for 5 s | It prevented that, but [refused batch jobs](cheap-updates-refuse-batch-job.md), and was undone |
| That rule without the longer lifetime | Beside saturating cheap updates, each expiry added threads, and the job's calls took 32 s |

Cost: the job's executions take up to twice as long, so [more of its answers are late](long-costly-updates-answer-late.md).
Cheap updates that need more than half of the cores still get 53000 for their excess: 8 to 10% of 120 sales a second beside 8 clients of 0.8 s. Release 0.4.0 refuses none of those, and answers some after 3.3 s.
Beside 4 calls of 2 s, 200 sales a second got 53000 for 5% in one of three runs on a busy machine, and in neither of two runs of release 0.4.0.

Test: in `CostlyUpdateLimiterTest`, `runsOneCheaperUpdateBesideEachThatHasAWholeCore`, `grantsCheaperUpdatesWithoutAWaitBesideAJobThatExceedsTheCapacity`, `grantsCheaperUpdatesBesideTheExpiredPermitsOfAJob`
and `doublesTheLifetimeOfPermitsBesideCheaperUpdates`.
