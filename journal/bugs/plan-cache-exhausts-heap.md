# The plan cache exhausted the heap

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: 690 short queries on a large view, which differed in a comment, ended a site.

Cause: the cache weighed an entry by its text, and counted compiled routines by number.

Fix: entries are weighed by 128 bytes a planning step, 160 an output column and the text of their views. Nine measured plans took
18 to 185 bytes a step, apart from literals. A routine's weight grows with its plans. Each cache of a catalog version holds a 64th
of the heap, up to 64 MiB.

Cost: a site with a heap below 2 GB caches fewer plans.

Test: `PlanCacheTest`.
