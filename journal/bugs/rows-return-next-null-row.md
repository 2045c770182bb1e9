# RETURN NEXT of a null row gave NULL

Status: fixed

Found by the comparison with PostgreSQL at 13a8d40.

Symptom: the result was NULL, not a row of nulls.

Cause: the value was added as it was.

Fix: it becomes a row of nulls.

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
