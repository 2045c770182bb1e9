# After OWNER TO, a restore left a partition with partitions detached

Status: fixed

Found by the independent test of access control. It was a cost of [running code as its author](partition-runs-code-as-another-owner.md), and release 0.4.0 does not have it.

Symptom: a hierarchy of three levels had a `CHECK` with a function, and its root an unrelated owner. `ATTACH PARTITION` of the middle table got 42501, so the restored root had no rows.

Cause: the check of a leaf's bounds counted the authors of all code of its ancestors, although it runs only their partition keys.

Fix: if no role suits all those authors, work on a table without code of its own counts only the owners that can have chosen a function in an ancestor's key.

Cost: none. If the key of the middle table calls a function, both owners can have chosen it, and the statement still gets 42501. Give both tables one owner.

Test: `CodeAuthorsTest.checkOfBoundsIgnoresTheConstraintsOfUnrelatedAncestors`, `checkOfBoundsRunsTheRootsKeyAsItsOwner` and `checkOfBoundsRefusesTheKeysOfUnrelatedOwners`.
