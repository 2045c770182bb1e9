# `now()` was not the time of BEGIN

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: it was the time of the block's first query.

Cause: the engine's transaction, which reads the clock, began only then.

Fix: BEGIN begins it. The snapshot is still taken by the first query.

Cost: none.

Test: `TransactionSettingsTest.nowIsTheTimeOfBegin`.
