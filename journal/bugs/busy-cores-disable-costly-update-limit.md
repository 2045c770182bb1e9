# Busy cores turned an update of 0.9 s into a batch job, which is not limited

Status: fixed

Found while reproducing [the late answers of such updates](long-costly-updates-answer-late.md). Release 0.4.0 has no such limit.

Symptom: 60 clients on two cores called a function that took 0.87 s alone. After some seconds all of them ran at once, and got their answers after 41 s.

Cause: with both cores busy, each execution took over 1 s of CPU time. Those did not renew the statement's cost, which expired.

Fix: an execution of less than twice a recent cost renews it. The same load now has no answer after about 3.0 s.

Cost: a job whose statements take 1 to 2 s stays limited after one execution of 0.5 to 1 s, and so gets 53000 from 32 waiting clients.

Test: `CostlyUpdateLimiterTest.keepsLimitingAStatementThatBusyCoresSlowBeyondASecond`.
