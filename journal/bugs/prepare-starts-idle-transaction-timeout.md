# Parse alone started the idle transaction timeout

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: a connection that had only called asyncpg's `prepare()` was closed.

Cause: Parse creates the engine's transaction, which counted as open.

Fix: an implicit transaction is open once it has a snapshot.

Cost: none.

Test: `TransactionSettingsTest.parseAloneOpensNoTransaction`.
