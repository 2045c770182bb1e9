# A view with * over a USING join was refused

Status: fixed

Found by the comparison with PostgreSQL at 13a8d40.

Symptom: CREATE VIEW got 42702 if another table had a column with the name of the merged one.

Cause: the star was expanded to that plain name.

Fix: `StarExpansion` writes the expression that the merged column stands for. It also tells apart tables of one name in two
schemas, which read the same table before.

Cost: none.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
