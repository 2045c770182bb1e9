# GROUP BY with any aggregate of wide values ended a site

Status: fixed

Found by the independent test of the core at da82c549. Release 0.4.0 has it too.

Symptom: `SELECT owner, count(body) FROM documents GROUP BY owner` over 30,000 groups of 16 KB ended a site with a heap of 400 MB with `OutOfMemoryError`. So did `max`, despite
[its charge](extremes-of-wide-values-exhaust-heap.md). Groups of `min` or `max` whose arguments grew after the hash table was full got 53200.

Cause: each group kept the array with its last arguments, for which nothing was charged. The rows of `min` and `max` went on to a full table's groups.

Fix: the array is cleared after each row. Once the table is full, the rows of `min` and `max` of a variable-length type are spilled, as those of `array_agg` are. No replay spills, so neither needs a cluster version.

Failed attempts: none.

Cost: such a `min` or `max` sorts more rows on disk once its groups exceed 32 MiB.

Test: `ExtremeValueMemoryTest.groupDoesNotRetainItsLastArgument` and `groupsWhoseArgumentsGrowLaterSpill`.
