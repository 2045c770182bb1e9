# A rewrite with unchanged keys was not sent as updates

Status: fixed

Found by: the independent test of the fixes at bf1c2c9.

Symptom: a subscriber kept its old values if the primary key was not clustered, or had changed its type.

Cause: the first fix of [rewrites](rewrite-duplicates-subscriber-rows.md) compared the rows' storage keys.

Fix: it compares a hash of the primary key's values.

Cost: the commit decodes the old and the new rows once more.

Test: `MigrationScenarioTest`, with the case `rewriteThatKeepsTheValuesOfAnyPrimaryKeyIsSentAsUpdates` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
