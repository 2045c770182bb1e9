# Debezium's incremental snapshot fails on a hot row

Status: open

Found by the independent test of clients at 36ccae7.

Symptom: Debezium logs 40001, drops the snapshot and continues to stream.

Cause: it reads a chunk and inserts its closing watermark in one transaction, and does not retry. If a row of the chunk changes in between, the transaction is not valid at its position in the order.

Fix: none keeps the history serializable. The transaction has read the row before its change, and any reader between the two commits sees that change without the watermark.
That is a cycle. Such reads are local and not certified, and Debezium itself is such a reader, since its stream has the change before the watermark.
So either the transaction aborts, or the change must not commit while the chunk is open. Ordo has no weaker isolation level.

Failed attempts: both ways to hold back the change were tried with Debezium's statements on three sites. With `FOR SHARE` on the chunk the watermark committed, and the
sale at another site got 40001 instead, as every sale on those 1,024 rows would. With `ordo.row_locks = wait`, the plain read did not hold back the sale, and the watermark still got 40001.

Test: `ConsumerSnapshotTest.watermarkCommitsAfterAChunkHasChanged`, which is expected to fail. `watermarkDoesNotCommitAfterAReaderHasSeenTheChangeWithoutIt` has the cycle.
