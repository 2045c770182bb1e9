# A site that catches up on large rows exhausts its heap

Status: fixed

Found by the independent test of the core at 36ccae7.

Symptom: with a budget of 1 GB, a site that had missed 600 MB in rows of 4 MB exited at each start.

Causes: a heap dump showed 240 MB of decoded entries. `ApplyPipeline` limited them by their compressed size, and kept the applied ones until their batch ended.
For rows that do not compress, `LogRepair` kept any amount of responses behind an earlier one.

Fix: the pipeline counts the uncompressed size, and releases each entry once it is applied. The repair drops the ranges beyond 16 to 32 MB, and requests them again.

Failed attempts: the repair's limit alone did not help with these rows.

Cost: on a backlog of large entries, the start of a repair can fetch 100 to 200 MB twice.

Test: `ApplyPipelineTest.limitsDecodedEntriesByTheirUncompressedSize` and `releasesAppliedEntriesBeforeTheirBatchEnds`, and `RaceTest.boundsLargeEntriesThatWaitForAnEarlierResponse`.
