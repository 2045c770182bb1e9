# A bound portal made an update of a hot row abort

Status: fixed

Found by: the independent test of the fixes to transactions. No release had the bug.

Symptom: a relative update between the Bind and the first Execute of a query got 40001.

Cause: [opening that query at Bind](portal-returns-later-and-rolled-back-rows.md) always disabled replay.

Fix: a short query without side effects is run before the update, as an ordinary statement.

Cost: that query runs, and its result is held and certified, even if the client never executes it.

Test: `CursorStateTest.updateIsReplayedBesideABoundQueryOfAnotherTable`.
