# Under an overload of costly updates, all were answered late and none was refused

Status: fixed, except in the first seconds of a cold site and for costly queries

Found by the review of the fault tests at 13a8d40, and reproduced on processes at b18657ed.

Symptom: three sites on five cores, each with 300 clients whose update takes 70 ms of CPU time. All 1,432 updates committed, after 13 s in the median.

Cause: the pool of workers adds a thread for each task that has run for 50 ms, so that long tasks do not delay disk reads. On saturated cores every task runs that long.
All updates then ran at once, so the pool's queue and its timeout stayed unused. The order was idle, so the congestion controller saw nothing either.

Fix: `CostlyUpdateLimiter` keeps the CPU time of each statement's [recent executions](cheap-calls-disable-costly-update-limit.md) on a worker, and lets 100 ms of it run for each core. Other updates wait in order, and get 53000 after
1.5 s once 32 have waited at once, if their statement has completed meanwhile. It applies where an overloaded site refuses anyway: before a transaction's first write or lock.

| CPU time of an update; clients at each site; steal under 1% | Before | After |
| --- | --- | --- |
| 70 ms; 300 | All late, up to 17 s | 793 commits within 2.5 s, and 7,642 refusals within 1.8 s |
| 200 ms; 100 | All late, up to 16 s | 211 commits within 2.5 s, and 2,747 refusals within 1.8 s |
| 4 ms; 300, as the first load of cold sites | 323 late, up to 5.8 s | 146 late, up to 3.8 s. Warm sites answered 15,539 within 2.5 s |

Failed attempts:

| Attempt | Result |
| --- | --- |
| No limit for a statement that has not completed yet | Its first 300 executions ran at once, for 14 s |
| Eight such executions at once, and the others after the timeout | At 200 ms each, none had completed by then |
| Refuse only while 32 wait | The last 31 of an overload ran at once, and took over 3 s |
| Hold the permit through the whole statement | The independent test of this fix got refusals at an idle site, behind calls that waited for an advisory lock. A wait now returns the permit |
| Limit each transaction of a procedure | The same test got partly committed calls. Only the first is limited now |
| Keep the cost by syntax tree | The same test escaped the limit with varying literals and comments. The normalized text is the key now |
| Record the cost only after a success | The same test got no refusals once a sale raised "sold out". An error after 1 ms or more counts now |

[A later fix](costly-update-limit-refuses-falsely.md) removed refusals that no overload justified.

Cost: from 32 waiting clients, a batch job of statements under 1 s gets 53000 where each statement took seconds before. Many first executions of one statement start up to 1.5 s later.
A statement whose cost rises abruptly, as with other parameters, is limited only from its next completion. Nothing limits the work after a wait for a lock.

Test: `CostlyUpdateLimiterTest`, `CostlyRoutineTest` and `CostlyUpdateRefusalTest`.
