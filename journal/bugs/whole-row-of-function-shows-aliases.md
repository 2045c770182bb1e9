# A function's whole row showed its column aliases

Status: fixed

Found by the independent test of operations at 36ccae7.

Symptom: after ADD COLUMN, `row_to_json(u)` in a view over `unnest(...) u` had the key `unused_1`.

Cause: a view keeps its meaning through column aliases. They renamed the fields of a function's or a view's row type, unlike in PostgreSQL.

Fix: such a whole row has the names of its row type, like that of a table. No replay has whole-row references.

Cost: an existing query or view that converts such a row to JSON now gets the names of the row type as keys.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
