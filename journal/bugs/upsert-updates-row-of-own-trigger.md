# ON CONFLICT updated a row that its own trigger had changed

Status: fixed

Found by the third audit.

Symptom: the statement stored data where PostgreSQL raises 21000.

Cause: it remembered only the rows that the INSERT itself had written.

Fix: it also asks the statement's snapshot, which knows the writes of triggers, functions and WITH queries.

Cost: such statements now fail, as in PostgreSQL.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
