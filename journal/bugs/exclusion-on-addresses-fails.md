# An exclusion constraint on addresses got XX000

Status: fixed from cluster version 6

Found by the independent code review at e16199f4.

Symptom: with `&&` on `inet` or `cidr`, each insertion after the first failed.

Cause: the constraint took each `&&` for that of ranges.

Fix: it compares addresses as their operator does.

Cost: each check reads all entries with the same equality keys.

Test: `ValidStatementsTest.exclusionConstraintComparesNetworks`.
