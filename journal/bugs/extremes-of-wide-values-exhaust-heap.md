# GROUP BY with min or max of wide values ended a site

Status: fixed

Found by the independent test of the fixes at ce34eeea.

Symptom: `SELECT max(body) ... GROUP BY ...` over 25,000 groups of 16 KB ended a site with a budget of 900 MB with `OutOfMemoryError`.

Cause: each group was charged a fixed size, so its hash table neither spilled nor got 53200.

Fix: from cluster version 6, `min` and `max` are charged their largest argument. A replay's memory limit depends on that charge, hence the version.

Cost: a transaction whose groups keep over 1 MiB is no longer replayed. [A later fix](groups-retain-their-last-argument.md) covers groups that grow after the table is full.

Test: `ExtremeValueMemoryTest`.
