# An outdated exclusion constraint accepted overlapping rows

Status: fixed

Found by the independent test of operations. No release has it.

Symptom: the finalization of cluster version 6 emptied the index of an exclusion constraint whose expression may have changed. Overlapping rows then committed, and made each rebuild fail.

Cause: only a unique index searched the table for rows without an entry.

Fix: while the index is outdated, `UnindexedRows` first adds the entries of the rows that conflict with a new one, also for ON CONFLICT. If such a row overlaps another entry, the statement gets 23P01.

Failed attempts: none.

**Cost:** until the rebuild, a statement that adds a key scans the table, and again for each further row whose equality keys are in use.

Test: `CorrectedIndexTest.outdatedExclusionConstraintRefusesAnOverlap`, `outdatedExclusionConstraintIsAnArbiter` and `outdatedExclusionConstraintAllowsATemporaryOverlap`.
