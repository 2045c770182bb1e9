# A record result became NULLs

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: returning or assigning the result of a function that returns `record` gave NULL in every field.

Cause: the static type has no fields, so none was converted.

Fix: the value carries its type (`ShapedRecord`). Converting one that has none gets 0A000.

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
