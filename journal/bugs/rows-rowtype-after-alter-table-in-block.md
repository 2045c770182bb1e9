# %ROWTYPE kept the old columns

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: after ALTER TABLE in the same block, fields held the values of other columns, or were rounded to the old type.

Cause: the type was resolved once, when the block was parsed.

Fix: `RowVariables` gives the variable the current columns whenever the catalog has changed during the call.

Cost: none.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
