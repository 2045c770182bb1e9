# Cheap calls of a statement disabled the limit on its costly calls

Status: fixed

Found by: the independent test of the order and the locks under faults. Release 0.4.0 has no such limit.

Symptom: 300 clients on two cores called a function that took 40 ms in half of the calls, and 2 ms in the others. 592 of 1,296 answers came after 3 s, the last after 14 s.

Cause: [the limit](costly-updates-all-answer-late.md) kept only the cost of the last execution. Cheap calls finish first, and after one of them it admitted 50 calls for each core.

Fix: a costlier execution raises a statement's cost at once, and a cheaper one lowers a recent cost by an eighth of the difference. The same load now has no answer after 2.5 s.

Cost: after one costly execution, the next few dozen cheap ones of that statement count as costlier than they are, so fewer of them run on workers at once.

Test: `CostlyUpdateLimiterTest.grantsNoBurstAfterOneCheapFailure` and `keepsTheCostOfAStatementAfterOneCheapExecution`.
