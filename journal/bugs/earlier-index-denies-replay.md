# An earlier index on a time zone prevented the replay of other statements

Status: fixed

Found by the independent test of the fixes at ce775fc4. No release had the bug.

Symptom: until the finalization, conflicting updates through another index of the table got 40001.

Cause: the planner denied replay for each such index that it considered.

Fix: it does so only if the index fits the statement, and only one of the first execution and the replay would use it.

Cost: a statement that such an index fits can still lose replay, and so get 40001.

Test: `IndexRebuildTest.verifiedIndexDoesNotPreventReplayBeforeTheFinalization`.
