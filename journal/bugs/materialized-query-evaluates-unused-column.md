# A subquery with a MATERIALIZED query evaluated its unused columns

Status: fixed

Found by the independent test of operations at 36ccae7. No release had the bug.

Symptom: 21000 from a scalar subquery in a column that nothing reads.

Cause: a shared WITH query is planned with its body, before the outer query has read any column.

Fix: as an item of FROM, it is planned again with only the columns that are read.

Cost: such a subquery is planned twice.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
