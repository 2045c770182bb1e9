# A migration that dropped or replaced a unique index stopped a subscriber

Status: fixed

Found by: the independent test of the last fixes; 13a8d40 has it too.

Symptom: a subscriber that still had the index got 23505. So did one whose publication omits `insert` or `delete`, after a swap.

Cause: the net changes were ordered for the new indexes only, and a swap needed a deletion and an insertion.

Fix: `SubscriberConstraints` evaluates the old and the new unique indexes on both versions of each row, and
[a swap takes only updates](swap-resets-subscriber-columns.md).

Cost: such a commit evaluates the expressions of those indexes again, as the table's owner.

Test: `MigrationScenarioTest`, with the cases `netChangesSatisfyADroppedIndex`, `swapBesideAReplacedIndexAvoidsTheValuesOfUnchangedRows` of its
`migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
