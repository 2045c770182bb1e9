# GROUP BY with sums of very wide numbers ended a site

Status: fixed from cluster version 6

Found by: the independent test of [the fix for wide values in groups](groups-retain-their-last-argument.md). Release 0.4.0 has it.

Symptom: `sum(amount)` over 30,000 groups of numbers with 100,000 digits ended a site with `OutOfMemoryError`.

Cause: a group was charged a fixed size for the sums of `sum`, `avg` and the variances of `numeric`, so its hash table neither spilled nor got 53200.

Fix: a sum of over 64 digits is charged its size. A replay's memory limit depends on that charge, hence the version.

Cost: a transaction whose sums take over 1 MiB is no longer replayed. Sums that grow this wide only after the hash table is full can get 53200 or 54000:
unlike those of `min` and `max`, their rows are not sorted then, since that would slow every large `GROUP BY` with an ordinary sum.

Test: `ExtremeValueMemoryTest.groupsOfWideSumsSpillOrFail`.
