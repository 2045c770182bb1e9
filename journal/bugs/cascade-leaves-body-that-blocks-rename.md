# DROP CASCADE left a body that prevented a later rename

Status: fixed

Found by the independent test of the fixes at 621a4fa.

Symptom: RENAME COLUMN of the body's other table got 0A000. PostgreSQL and 0.2.0 accept it.

Cause: [a body that names a missing object cannot follow a rename](recreated-view-makes-body-delete-all-rows.md).

Fix: CASCADE marks the routine, and such a rename drops it with a notice. Dropping it at once, as PostgreSQL does, would break programs that create the
object again.

Cost: before the upgrade is finalized, the rename is still refused.

Test: `StoredNamesTest.bodyThatACascadeHasLeftDoesNotPreventARename`.
