# Bounding what a client makes a site hold

**Problem.** The limits counted objects, not bytes, so large prepared statements exhausted the heap.

**Design.** Refusal alone cannot bound unread output, and lets a hoarder starve everybody else. So work in progress reserves from
the transactions' budget and can be refused. What a session keeps is reported after each request, and the largest session is
terminated when the sum is too high. Reports go in steps of 16 KiB, so ordinary requests take no lock. Plans count once for all
sessions, since a large pool would otherwise be charged gigabytes for a few megabytes.

**What the first version missed.** Twelve kinds of hoarding ran against one site with a heap of 820 MiB. It survived prepared statements, portals,
savepoints, COPY and long texts, and died of these:

| load | cause | fix |
| --- | --- | --- |
| 300 result columns that repeat a 3.5 MB value | The value exists once, its encoding 300 times | Reserve before encoding a streamed row |
| A 12 MB `jsonb` parameter of empty objects | Parameters were decoded outside the budget | The decoder reserves as it grows |
| Cursors over 3.5 MB rows | An open scan holds its row several times | Count it four times |
| 300 scans of such rows that nobody reads | The same, and then a feedback loop | Below |

Reserving at the read passed once and then failed again: a row is loaded before its size is known. Two crash dumps showed 89 and 175
workers. Allocation stalls made every task look long, and the pool adds a thread for each long task. It now has a thread for each
48 MiB of heap, up to 64, and does not grow while the heap is nearly full. Nine of nine runs passed after that.

Not covered: the catalog's own size, and the cache of compiled routines, which counts routines and not bytes.

**Cost.** Shares of one site's CPU samples (async-profiler, three windows of 15 s), in the `peak` workload on three sites at 1,000 updates and
10,000 reads a second. The machine was shared and overloaded, which inflates the kernel's share.

| part | share |
| --- | --- |
| `pg_stat_activity`, `pg_stat_statements`, the slow log and the clients' latency | 0.4 to 0.5% |
| Memory accounting, with the estimate of result rows that existed before | 0.3 to 0.4% |
| The wall clock in the lease check, which detects a suspended machine | 0.2% |
