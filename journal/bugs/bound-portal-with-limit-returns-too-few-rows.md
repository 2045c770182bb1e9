# A bound locking portal with LIMIT returned too few rows

Status: fixed

Found by the independent test of SQL after the fixes.

Symptom: a row that was deleted between Bind and Execute counted toward the limit. No release had the bug.

Cause: [the portal was run](portal-returns-later-and-rolled-back-rows.md) before the DELETE, and changed rows were removed
only above the limit.

Fix: such a portal computes its rows when they are fetched, and `RowsUnchanged` filters them below the limit. DECLARE has
[its own fix](locking-cursor-limit-counts-changed-rows.md).

Cost: its transaction is not replayed.

Test: `CursorStateTest.boundLockingPortalFillsItsLimitWithUnchangedRows`.
