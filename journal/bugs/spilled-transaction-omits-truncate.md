# After a spill, the stream omitted TRUNCATE, DDL messages and stops

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: one transaction loaded an unpublished table until it spilled, and then truncated or converted a published one. The subscriber kept the old
rows, without an error.

Cause: an event has the index of the next write among all writes. It was compared with an index into the list of resident writes, which `getWrites`
returned without saying so.

Fix: the history gets each resident write with its own index. `getWrites` and `getNetWrites` throw if they would omit a spilled write, so a caller has
to choose `visitWrites` or a method for resident writes. The same review found that rows could be spilled from storage that was published only in the
middle of the transaction, such as between two rewrites. Those now stay in memory. A first slot beside spilled rows of a published table gives 40001
instead of 54000.

Failed attempts: none.

Cost: each spill of a transaction with DDL traverses its catalog writes, if a publication exists.

Test: `SpilledStreamTest`, which also runs the generated migrations with a spill at each write, and `SpilledWritesTest`.
