# A written new label took a former name, and a subscriber stored the wrong one

Status: fixed

Found by the independent test of the fixes at df9280aa. 13a8d40 has it too.

Symptom: one transaction added an enum label, stored it, renamed an old label, and gave its name to the new one. A subscriber that ran the DDL
afterwards silently held the old label.

Cause: the check for a reused name skipped labels that the transaction had added.

Fix: it covers every label that exists at the time of a write.

Failed attempts: that alone had no effect, because the writes were examined only if an old label took a former name.

Cost: while a slot exists, the transaction gets 0A000, although a subscriber that ran the DDL first applied it correctly.

Test: `MigrationScenarioTest`, with the case `refusesAnEarlierChangeThatNeitherDefinitionExpresses` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
