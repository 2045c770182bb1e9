# A subscriber stores a new column's values in the column whose name it takes

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of the fixes at 74c840a6. 13a8d40 has it too.

Symptom: one transaction adds and fills a column, drops another, and gives the first its name. A subscriber that runs the DDL afterwards silently ends with NULLs.

Cause: `findLaterChanges` examines only the previous columns. A refusal would also reject this common migration where the subscriber runs the DDL first.

Failed attempts: none; no fix has been tried.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
