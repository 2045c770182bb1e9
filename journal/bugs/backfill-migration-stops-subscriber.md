# A migration that added and filled two columns stopped a subscriber

Status: fixed

Found by: the independent test of the fixes to operations. No release had the bug.

Symptom: a subscriber that had both columns as NOT NULL refused an update with NULL in the second.

Cause: [the fix of the stream's order](change-stream-order-stops-subscriber.md) sent each intermediate row under the final definition.

Fix: an altered table is sent as net changes.

Cost: a consumer does not see the intermediate rows of a table that the transaction alters.

Test: `MigrationScenarioTest`, with the case `alteredTableIsSentWithoutItsIntermediateRows` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
