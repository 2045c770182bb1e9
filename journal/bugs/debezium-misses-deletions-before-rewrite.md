# Debezium missed the deletions of a migration that rewrote the table

Status: fixed

Found by: the independent test of clients at 36ccae7.

Symptom: its consumers kept the deleted rows.

Cause: the rewrite's truncation stood for the deletions, and Debezium skips truncations by default.

Fix: the deletions are sent before the truncation. That takes an unchanged primary key as the replica identity; other tables need
`skipped.operations=none`.

Cost: the origin looks up each row that such a transaction has changed, and the commit carries a marker for each deleted one.

Test: `MigrationScenarioTest`, with the case `deletionsPrecedeTheTruncationOfARewrite` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
