# Net changes stopped a subscriber with a partial or expression index

Status: fixed

Found by: the independent test of the fixes at d4e686d.

Symptom: a transaction altered a table and moved a flag between two rows. A subscriber with a unique index on the flagged rows refused the
first update.

Cause: [the order](change-stream-order-stops-subscriber.md) compared only the values of an index's columns.

Fix: `SubscriberConstraints` also compares the entries of such an index before and after the transaction.

Cost: none. An index that the same transaction creates has no old entries, so only its columns are compared.

Test: `MigrationScenarioTest`, with the case `netChangesSatisfyAPartialOrExpressionIndex` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
