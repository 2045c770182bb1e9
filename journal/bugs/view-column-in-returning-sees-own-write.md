# RETURNING through a view computed its columns after the write

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: a total in a column of an updatable view included the change of the statement.

Cause: only the subqueries and STABLE calls that RETURNING compiled itself asked for a snapshot. The view's columns were compiled earlier.

Fix: those of the views count too.

Cost: none known.

Test: `statement_snapshots.sql` in `ScriptedComparisonTest`.
