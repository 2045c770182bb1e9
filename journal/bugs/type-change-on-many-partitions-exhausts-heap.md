# A type change on 730 small partitions exhausted the heap

Status: fixed

Found by: the independent stress test at e16199f4.

Symptom: the client's site, and sometimes another, ended with `OutOfMemoryError`.

Cause: each partition is a build, and each site kept a copy of the catalog and of the transaction's catalog writes for every build until COMMIT.

Fix: `PipelineCache` keeps those copies between the steps of a build only within a sixteenth of the heap. Beyond that, a step loads them again. At most 16 steps
run at once.

Cost: each build still sends the transaction's earlier catalog writes, so the time is quadratic in the number of partitions.

Test: `PipelineCacheTest`. The change of 730 partitions was run on processes with heaps of 600 MB, and took 66 s.
