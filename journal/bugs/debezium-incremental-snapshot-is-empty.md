# Debezium's incremental snapshot fails on a hot row

Status: open

Found by the independent test of clients at 36ccae7.

Symptom: Debezium logs 40001, drops the snapshot and continues to stream.

Cause: it reads a chunk and inserts its closing watermark in one transaction, and does not retry. If a row of the chunk changes in between, the transaction is not valid at its position in the order.

Fix: none. To commit it at its snapshot instead, a site would have to know that nobody at any site has read the watermark's table since, and read-only transactions are not certified. Ordo has no weaker isolation level.

Failed attempts: none.

Test: `ConsumerSnapshotTest.watermarkCommitsAfterAChunkHasChanged`, which is expected to fail.
