# Four more migrations stopped a subscriber with a duplicate key

Status: fixed

Found by: the independent test of the fixes at d57f199.

Symptom: unique values moved in a transaction that also dropped the index, created it again or changed its type, or they were swapped under
a publication without deletions.

Cause: [the order of net changes](altered-table-order-stops-subscriber.md) knew only the final indexes and their encoded keys, and could
resolve a swap only by deletions.

Fix: after a swap or a dropped index, the writes keep their original order, unless the transaction adds a constraint. An index is also
matched by its definition, and a partial one by its values.

[Swaps](swap-resets-subscriber-columns.md) needed a further fix.

Cost: such a commit carries each write to the table, not only the last for each row.

Test: `MigrationScenarioTest`, with the cases `swapKeepsItsIntermediateRowsIfNoConstraintIsAdded`, `netChangesSatisfyAPartialIndexThatIsBuiltAgain` of its
`migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
