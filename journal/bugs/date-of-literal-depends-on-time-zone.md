# date('literal') gave the day in the session's time zone

Status: fixed

Found by the independent test of the fixes for SQL at 832a6d78. 13a8d40 has it too.

Symptom: `date('2020-01-02 23:00-11')` gave 3 January in UTC. PostgreSQL gives 2 January.

Cause: The literal was read as a `timestamptz`. PostgreSQL takes such a call for a cast of the literal.

Fix: So does a statement, and a new definition stores only the literal's date. Shared plans keep it a literal. From cluster version 4, stored
text reads the literal as a date too. Release 0.2.0 stored it with its creator's offset, as in `date('2020-01-02 00:00:00+09')`, and refused
it in an index or a generated column, so no stored key changes. [A function](date-of-literal-in-function.md) keeps the old reading.

Failed attempts: none.

Cost: Statements that differ in that literal share no plan, and are not replayed until the upgrade is finalized. Until then, existing definitions
read a `timestamptz`. If the literal had an offset of its own, 0.2.0 stored its time in the creator's time zone, which can be on another
day. The original is lost, so define such an object again.

Test: `query_forms.sql` in `ScriptedComparisonTest`, and `EarlierDefinitionsTest`.
