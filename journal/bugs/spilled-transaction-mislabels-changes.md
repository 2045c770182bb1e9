# After a spill, the stream omitted deletions and sent insertions as updates

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: a spilled transaction with `setval` or DDL wrote a published row twice. The subscriber lacked committed rows and kept a deleted one.

Cause: the search for the previous write of a row got an index into the resident writes, as in [the omitted
TRUNCATE](spilled-transaction-omits-truncate.md).

Fix: it gets the write index, throws for that of a spilled write, and also searches the spilled versions.

Failed attempts: none.

Cost: none.

Test: `SpilledStreamTest`, `SpilledWritesTest`.
