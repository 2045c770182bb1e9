# After one NOWAIT failure, a routine never got that row

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: a function that caught `lock_not_available` could not lock the row later, also by waiting or with a weaker lock.

Cause: a refusal applied to every later use of the row in the statement, in every mode.

Fix: `RefusedLocks` applies each refusal to one use that does not wait. A further use fails only while the site knows a conflicting holder.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.routineGetsARowAfterItsNowaitHasFailed` and `routineThatRepeatsNowaitGetsTheRowOnceItIsFree`.
