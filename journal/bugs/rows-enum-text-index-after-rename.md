# RENAME VALUE left an index stale

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: an index on `state::text` kept the old label, so a query missed a row and a DELETE removed a wrong one.

Cause: the cast counts as immutable. PostgreSQL refuses such an index, but existing databases have them.

Fix: RENAME VALUE rebuilds each index that casts the enum to or from text.

Cost: such a rename reads the table in one transaction. It gets 0A000 while a generated column has that cast.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
