# A migration that exceeded a member's heap ended it at each start

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: a site with a heap of 1 GB committed a type change whose expression built a text of 8 million characters for one row. Its replica, with 120 MB, ended with `OutOfMemoryError` at each
start. So did a voter with 128 MB, whether it was up or down during the migration.

Cause: each member computes a build itself, within limits that are the same for all heaps. `HeapShortageDetector` knows only the size of a commit's writes. Also, `upper`, `lower`, `initcap`
and `translate` took 12 bytes or more for each character, of which 4 were reserved.

Fix: a member stops at a row that reserves over a quarter of its heap. Before the commit, a voter then fails the migration with 53200, and a replica or standby is passed over. At the commit,
the member copies the rows of a site with a larger heap. That decides no outcome, so it needs no cluster version. The four functions build their result directly.

Failed attempts: the quarter alone. `upper` still exhausted a heap of 128 MB. Then the largest heap of any site counted as the donor's. The independent test of the fixes of the store
at 0ef823ae halted two small sites beside a large dead one, since both waited for a copy. Now a heap counts only if every quorum has it.

Cost: below a heap of 256 MB, a migration can be refused, or cause a copy, although its row would have fitted. If a quorum may lack a heap that suffices, as for a row that is written
during COMMIT, each tries the row as before. A function that takes over four times its reservation can still exhaust a heap.

Test: `SmallReplicaTest`, and `RowLimitsTest.siteLeavesARowThatExceedsItsHeapOnlyToALargerHeap` and `HeapSizeTableTest`.
