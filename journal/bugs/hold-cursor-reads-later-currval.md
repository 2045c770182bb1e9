# A cursor WITH HOLD returned later values of currval and lastval

Status: fixed

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: the cursor selected `currval` for 5,000 rows, and the session called `nextval` before `FETCH`. The first rows had the earlier value, and the others the later one.

Cause: rows after the first batch are computed at `FETCH`, with the snapshot and the settings of `DECLARE`, but with the session's present sequence values.

Fix: the cursor's transaction keeps a copy of those values from `DECLARE`.

Cost: each such cursor holds one entry for each sequence that its session has used.

Test: `CursorStateTest.holdCursorReturnsTheSequenceValuesAtDeclare`.
