# A replay through nested views ended all sites, also after a restart

Status: fixed

Found by: the independent test of access control at e16199f4.

Symptom: a function deleted through 100 nested updatable views, whose column called that function. Only its replay recursed. Every site logged
`StackOverflowError` and exited, and did so again at each start.

Cause: a modification substitutes each view's column expression into the next, and the depth of the result counted nowhere. Nor does that of a trigger's
condition, or of a filter that is pushed into subqueries. The apply thread had a stack of 2 MiB.

Fix: from cluster version 6, the depths of the views add up, so the origin refuses over 2,000 levels and a replay ends at 400. Independently of that count, each
thread that applies entries has a stack of 512 MiB, which holds the deepest plan in each of the most calls that a replay can nest. So an entry of version 5 gets
the outcome that it has without an overflow, which one site may have reached already. An overflow that still occurs aborts the transaction like any internal
error.

Cost: address space. A stack takes memory only as far as a replay has used it. A modification through views whose column expressions add up to over 400 levels
is no longer replayed.

Test: `ReplayDepthTest`, `ApplyStackTest`.
