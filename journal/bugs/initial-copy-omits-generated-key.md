# A subscriber's initial copy omitted a generated key column

Status: fixed

Found by: a review of [the subscriber that a generated key stops](generated-key-stops-subscriber.md).

Symptom: a subscriber that declared the column as a plain one, as the manual says, got NULL in it for every copied row.

Cause: the stream sends that column, but the copy asks only for those that `pg_attribute` shows as not generated.

Fix: `ExportView` shows it as an ordinary column to a replication connection.

Cost: a subscriber that declares it as generated now stops at the copy, and not at the first change.

Test: `RestoreOrderTest.initialCopyOfASubscriberHasTheGeneratedColumnsOfThePrimaryKey`.
