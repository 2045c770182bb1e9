# An intermediate NULL in a new column stopped a subscriber

Status: fixed

Found by: the independent test of the fixes at 332acbb.

Symptom: beside a dropped unique index, a backfill that passed through NULL violated the final NOT NULL at a subscriber. No release had the
bug.

Cause: [the original order](net-change-order-stops-subscriber.md) was kept, because a new NOT NULL column with a default counted as no
constraint.

Fix: it counts as one.

[A dropped or replaced index](replaced-index-stops-subscriber.md) needed a further fix.

Cost: a consumer does not see the intermediate rows of a table that gets a NOT NULL column in the same transaction.

Test: `MigrationScenarioTest`, with the case `newNotNullColumnIsSentWithoutItsIntermediateNull` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
