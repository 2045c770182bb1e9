# A subscriber stores the wrong label in a column that becomes an enum

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by the independent test of the fixes at 74c840a6. 13a8d40 has it too.

Symptom: one transaction converts a column to an enum, and swaps its labels. A subscriber that runs the DDL afterwards silently holds the other label.

Cause: `findRenamedLabels` examines only the column's previous type.

Failed attempts: none; no fix has been tried.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
