# A RETURN body depended on its caller's settings

Status: fixed

Found by the test of the fixes for SQL.

Symptom: a timestamp literal followed the caller's time zone, and a table with the name of a WITH query the caller's search
path.

Cause: literals were parsed at each call, and tables were qualified without regard to scopes.

Fix: both are stored as they were bound, as in a view.

Cost: none.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
