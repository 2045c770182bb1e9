# CALL in PL/pgSQL refused a field or `$1` as an output argument

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: 42601.

Cause: only the name of a variable was recognized.

Fix: both are targets of the assignment.

Cost: none.

Test: `statement_snapshots.sql` in `ScriptedComparisonTest`.
