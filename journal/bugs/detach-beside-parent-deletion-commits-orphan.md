# DETACH PARTITION beside the deletion of a referenced row commits an orphan

Status: fixed

Found by the independent test of clients and connectors at 71122c50.

Symptom: a transaction deletes a referenced row. Its foreign key check is deferred, or prunes a partition. Another session detaches that partition, which has or gets a referencing row. Both commit.

Cause: the check searches the partitioned table. The detached partition keeps an equal key, so the detachment did not count as a new rule for the writers of the referenced table.

Fix: it counts as one. From cluster version 6 each site derives that, and before it the detaching site lists the keys in its commit.

Cost: an open transaction that has written the referenced table is replayed after a detachment, or gets 40001 if it cannot be.

Damage: `SELECT * FROM detached d WHERE d.key IS NOT NULL AND NOT EXISTS (SELECT FROM parent p WHERE p.id = d.key)` finds the orphans.

Test: `BuildDependenciesTest.deletionOfAParentConflictsWithTheDetachmentOfAChild`.
