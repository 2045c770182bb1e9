# ALTER PUBLICATION dropped its transaction's earlier changes

Status: fixed

Found by the independent test of clients at 93666bfc. 13a8d40 has it too.

Symptom: after a DELETE and then `ALTER PUBLICATION ... DROP TABLE` or `SET (publish = 'insert')` in one transaction, a subscriber kept the row.

Cause: the stream has one definition of a table for each transaction, with the final publications.

Fix: `AlteredPublications` refuses such a commit with 0A000 while a slot exists.

Failed attempts: none. Sending those changes needs several definitions within a transaction, which the stream's format lacks.

Cost: PostgreSQL accepts that transaction. It must be split.

Test: `MigrationScenarioTest`, with the case `refusesToUnpublishAnEarlierChange` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
