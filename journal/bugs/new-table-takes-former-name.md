# A subscriber stores a new table's rows in the table whose name it takes

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of the fixes at 74c840a6. 13a8d40 has it too.

Symptom: one transaction creates, publishes and fills a table, and gives it the name of another. A subscriber that runs the DDL afterwards silently has the rows in the old table.

Cause: `findRedefinitions` covers only tables that were published before the transaction.

Failed attempts: none; no fix has been tried.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
