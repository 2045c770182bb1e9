# A rewrite that was sent as updates still truncated empty tables

Status: fixed

Found by: the independent test of the fixes at bf1c2c9.

Symptom: a subscriber refused to truncate an empty child of the rewritten table, to which a table with rows refers.

Cause: the sender removed only the rewritten table from the truncation.

Fix: it keeps an empty table only if that refers to one that is truncated. A conversion that shifts a unique column stopped a
subscriber too, so `RewriteDifference` sends each update after those that free its new values.

[Swaps](swap-resets-subscriber-columns.md) needed a further fix.

Cost: if the rewrite changes unique values, the origin reads both versions of the table again, and reserves 200 bytes of heap for each of their
rows.

Test: `MigrationScenarioTest`, with the cases `rewriteThatIsSentAsUpdatesTruncatesNoEmptyTable`,
`rewriteThatShiftsAUniqueColumnIsSentInAnOrderWithoutDuplicates`, `rewriteThatSwapsUniqueValuesDeletesNoRow` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
