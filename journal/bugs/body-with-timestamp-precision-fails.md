# CURRENT_TIMESTAMP(0) in a RETURN body failed

Status: fixed

Found by the test of the fixes for SQL.

Symptom: every call got 42883.

Cause: the keyword was taken for a function name, and got a schema.

Fix: it is left as written.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
