# DISTINCT over a deleting WITH query lost a row

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: an insert met a row that its own statement had yet to delete.

Cause: DISTINCT returns each row at once, and a WITH query runs as far as it is read.

Fix: DISTINCT and set operations over a modifying WITH query read all rows first.

Cost: below cluster version 4, such a statement is not replayed.

Test: `volatile_evaluation.sql` in `ScriptedComparisonTest`.
