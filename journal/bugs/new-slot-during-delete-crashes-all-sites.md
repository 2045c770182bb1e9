# A slot that was created during a large DELETE exhausted every heap

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: every site exited with OutOfMemoryError, again at each start.

Cause: the origin counted no stream bytes while no slot existed, and the slot was ordered before the commit.

Fix: the origin always counts them. A transaction that fits only without them adds the slot table to its read set, so certification aborts
it with 40001 if a slot comes first. That needs no new cluster version.

Rejected: refusing such a transaction although no slot exists, and marking the slots as lost at the apply position.

Cost: with a publication and no slot, a commit reads the old rows that a slot would capture.

Test: `HeapLimitTest.largeDeletionConflictsWithASlotThatIsOrderedBeforeIt`.
