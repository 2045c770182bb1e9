# A migration can need an intermediate schema at a subscriber

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream now equals PostgreSQL's, behind which a subscriber stops too. The rest describes 0.3.0.

Found by the 180 migrations of the independent test of the fixes at df9280aa, five of which show it.

Symptom: a transaction updates a table without a key and drops one of its columns, and then alters a second table or its enum and writes to it. A subscriber
stops with an error both before and after the whole DDL. It needs the previous definition of the first table and the final one of the second.

Cause: each table is sent with the definition that its writes had, as PostgreSQL sends it. The first one's final definition would let a subscriber miss the row.

Failed attempts: none. A refusal would also reject the migration for consumers that follow the stream's definitions.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
