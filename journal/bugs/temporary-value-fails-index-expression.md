# A swap's temporary value failed an index expression at a subscriber

Status: fixed

Found by: the independent test of the fixes at 60d22a5. No release had the bug.

Symptom: with an index on `(v ->> 'id')::uuid`, a subscriber repeated 22P02 at the temporary value of a swap. A partial index's predicate did the same.

Cause: `RowConstraints.acceptsChange` tested [such a value](swap-resets-subscriber-columns.md) against types, checks and unique keys, but not the other indexes.

Fix: it also evaluates the keys and the predicate of every index, in the old and the new definition.

Failed attempts: none.

Cost: those evaluations, for each value that is tried. An index that only the subscriber has can still reject the value.

Test: `MigrationScenarioTest`, with the case `temporaryValueSuitsTheExpressionsOfOtherIndexes` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
