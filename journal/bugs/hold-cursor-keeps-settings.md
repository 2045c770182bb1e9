# A cursor WITH HOLD followed later settings

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: beyond its first 1,001 rows, it used the session's current tenant and time zone.

Cause: it computes those rows when they are fetched.

Fix: it does so with the settings of its declaration.

Cost: none.

Test: `CursorStateTest.cursorWithHoldKeepsTheSettingsOfItsDeclaration`.
