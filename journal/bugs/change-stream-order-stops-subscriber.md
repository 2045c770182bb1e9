# A setval beside two updates stopped a subscriber

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: the subscriber repeated 23505.

Cause: a transaction with DDL, TRUNCATE or `setval` was sent as net writes in key order.

Fix: the writes to the published tables that it does not alter keep their original order. An altered table is sent as net changes, which
`AlteredRows` orders: deletions, updates after those that free their unique values, and insertions.

Rejected: keeping the order for altered tables too. A row written before a column's backfill then arrived with NULL in it, which stopped a
subscriber that had the final constraints.

Cost: such a commit carries each write to an unaltered published table, not only the last for each row. For an altered one with a unique index,
the origin reads the old rows.

Test: `MigrationScenarioTest`, with the cases `transactionWithDdlKeepsTheOrderOfItsStatements`, `alteredTableIsSentWithoutItsIntermediateRows`,
`netChangesOfAnAlteredTableAreSentInAnOrderWithoutDuplicates` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream
must equal PostgreSQL's.
