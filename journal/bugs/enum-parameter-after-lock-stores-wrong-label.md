# An enum parameter stored the wrong label after a lock wait

Status: fixed

Found by: the independent test of the fixes to transactions. No release had the bug.

Symptom: after a wait for a migration that had renamed 'gold' and added a new 'gold', a prepared INSERT stored the renamed label.

Cause: Bind decoded the label in the old snapshot, which only Execute moved.

Fix: Bind uses the labels of the lock's previous holder.

Cost: a Bind with an enum parameter can get the 40001 that Execute would have got.

Test: `StatementDescriptionTest.enumParameterUsesTheLabelsOfTheLocksPreviousHolder`.
