# A dropped table sends an enum label under its former name

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream now equals PostgreSQL's, behind which a subscriber stops too. The rest describes 0.3.0.

Found by the independent test of the fixes at 74c840a6. It is a regression of sending the changes of a dropped table.

Symptom: one transaction stores a label in a table, drops that table, renames the label, and stores it in another table. Subscribers with either name stop.

Cause: `findLabelConflict` ignores dropped tables.

Failed attempts: none; no fix has been tried.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
