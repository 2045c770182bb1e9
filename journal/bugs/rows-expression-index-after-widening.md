# Widening a column left an expression index stale

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: after `integer` became `bigint`, an index on `to_hex(n)` missed a row and accepted a duplicate.

Cause: a widening changed only the catalog, although the expression then called another overload.

Fix: `ColumnTypeChange` rebuilds the indexes, and repeats the checks, whose calls or shifts resolve differently.

Cost: such a widening reads the table in one transaction. Others still read no row.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
