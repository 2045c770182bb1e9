# A table's expressions ignored the search path

Status: fixed

Found by the independent test of SQL at 13a8d40.

Symptom: a generated column or a USING clause called another function than the same expression in a query, or found none.

Cause: they were bound in the table's schema and `public`, and a call was qualified by its name, not by its overload.

Fix: `ExpressionQualifier` resolves the names through the session's path, writes their schemas, and verifies that the stored
text means the same. The table's schema is still searched if the path has no match.

Cost: a dump of an earlier release that calls a user-defined overload of a built-in name without its schema restores with
the built-in function.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
