# One transaction sent an enum label under both of its names

Status: fixed

Found by the independent test of the fixes at df9280aa. No release has it.

Symptom: a transaction updated a table with an enum key, renamed the label, and stored it in another table. Subscribers with either name stopped.

Cause: the first table was sent with its previous definition and the second with its final one, although they share the type.

Fix: such a transaction is refused, also if the second table or its column is new.

Failed attempts: none.

Cost: while a slot exists, it gets 0A000. On 13a8d40, a subscriber that ran the DDL first applied it.

Test: `MigrationScenarioTest`, with the case `refusesToSendALabelUnderBothNames` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
