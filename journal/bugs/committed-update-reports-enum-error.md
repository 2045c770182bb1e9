# A committed update answered XX000

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: `UPDATE ... RETURNING` failed after its commit, if replay returned an enum label that had just been added.

Cause: the replayed rows were encoded with the types of the first execution.

Fix: a `BufferedResult` carries the columns of the plan that produced it.

Cost: none.

Test: `StatementDescriptionTest.replayedResultHasTheNewEnumLabels`.
