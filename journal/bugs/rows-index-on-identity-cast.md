# An index on a cast made its column NULL

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: with an index on `email::text`, queries returned NULL for `email`.

Cause: a cast that keeps the value is bound as the column's slot, so the planner chose an index-only scan, which decodes
only column keys.

Fix: `IndexPath` counts only column keys as held by the index.

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
