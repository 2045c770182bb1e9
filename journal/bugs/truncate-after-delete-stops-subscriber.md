# A DELETE before a TRUNCATE stopped a subscriber

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: the subscriber refused to truncate a parent without its child.

Cause: TRUNCATE skipped the child, which was empty only within the transaction.

Fix: a statement that truncates any rows also truncates its empty published tables that have a foreign key. A table in a publication without
`truncate` keeps its storage and its deletions, and from cluster version 4 a marker adds it to the truncation.

Cost: such an empty table gets new storage too, so the commit is larger, and consumers see a truncation of an empty table.

Test: `MigrationScenarioTest`, with the cases `truncationNamesAReferencingTableThatItsTransactionHasEmptied`,
`truncationNamesAnEmptiedTableThatIsAlsoPublishedWithoutTruncate` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the
stream must equal PostgreSQL's.
