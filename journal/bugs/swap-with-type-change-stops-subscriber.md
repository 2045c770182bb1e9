# Shifted unique values stopped a subscriber if their type changed too

Status: fixed

Found by: the independent test of the last fixes.

Symptom: 23505 after `date` became `timestamp`, or `int` became `float8`, and after any rewrite with a `bytea[]` key.

Cause: the order of the updates compared the old and the new representation of a value.

Fix: `SubscriberConstraints` casts the old value to the new type first, and compares arrays by their elements.

Cost: the origin casts each old unique value of a retyped column.

Test: `MigrationScenarioTest`, with the case `shiftedValuesAreOrderedAcrossATypeChange` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
