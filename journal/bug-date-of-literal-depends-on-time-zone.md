# date('literal') gave the day in the session's time zone

Status: fixed

Found by the independent test of the fixes for SQL at 832a6d78. 13a8d40 has it too.

Symptom: `date('2020-01-02 23:00-11')` gave 3 January in UTC. PostgreSQL gives 2 January.

Cause: The literal was read as a `timestamptz`. PostgreSQL takes such a call for a cast of the literal.

Fix: So does a statement, and a new definition stores only the literal's date. Shared plans keep it a literal.

Failed attempts: none.

Cost: Statements that differ in that literal share no plan, and are not replayed until the upgrade is finalized. Stored text still
reads a `timestamptz`. That matters in existing definitions, and for a day that the session's time zone skipped. Write `'...'::date` there.

Test: `query_forms.sql` in `ScriptedComparisonTest`.
