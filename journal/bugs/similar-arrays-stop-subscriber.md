# Unique arrays with similar texts stopped a subscriber

Status: fixed

Found by: the independent test of the fixes at 60d22a5. No release orders these updates.

Symptom: after a rewrite that rotated `'{}'`, `'{a}'` and `'{""}'` in a unique column, a subscriber repeated 23505.

Cause: `SubscriberConstraints` joined an array's elements without delimiting them, so `'{}'` and `'{""}'` had one hash, as had `'{NULL}'` and `'{"null"}'`.
Deleting and inserting the row had hidden that in this case, until [arrays got temporary values](swap-resets-subscriber-columns.md).

Fix: each element has its length as a prefix.

Failed attempts: none.

Cost: none known.

Test: `MigrationScenarioTest`, with the case `swapDistinguishesArraysWithSimilarTexts` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
