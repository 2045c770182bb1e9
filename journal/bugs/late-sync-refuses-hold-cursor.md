# DECLARE WITH HOLD depended on how the request was split

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: it got 0A000 if Sync arrived in a later read than Execute.

Cause: a statement counted as the last of its transaction only if Sync was in the buffer already.

Fix: the Execute of DECLARE or DDL outside a block waits for the next message. COPY does not, because its client may wait for
CopyInResponse first.

Cost: none.

Test: `CursorStateTest.cursorWithHoldIsDeclaredIfSyncArrivesLate`.
