# A restored dump lacked each view on a view whose owner has a grant

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: CREATE VIEW failed with 42501.

Cause: it expanded the inner view with its owner's privileges, which a dump grants last.

Fix: as in PostgreSQL, those are checked only when the view is used.

Cost: CREATE VIEW accepts a view on one whose owner cannot read its tables, and the error comes at its first use.

Test: `RestoreOrderTest.viewOnAViewIsCreatedBeforeItsOwnerMayReadTheTable`.
