# A volatile function in FROM ran twice

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a function that dequeues three jobs dequeued six in a correlated subquery or a full join.

Cause: a hash lookup serves its first use by a run of its own, and a full join plans each side twice.

Fix: `VolatileSources` keeps the rows of one run.

Cost: the rows are held in memory; below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
