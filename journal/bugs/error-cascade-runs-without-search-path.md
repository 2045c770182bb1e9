# A cascade ran without a search path

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: ON DELETE CASCADE got 42883 from a function in the child's index.

Cause: an action ran with an empty search path unless its own table had a trigger.

Fix: it keeps the caller's path if a table that it can reach has a trigger or calls a user-defined function
(`ActionRoutines`).

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
