# A RETURN or BEGIN ATOMIC body was bound again at each call

Status: fixed

Found by the test of the fixes for operations.

Symptom: a user's overload of a built-in name stayed unqualified, so a table whose check used the function did not restore.
A later overload or the caller's search path could capture a call, and renaming a column broke the body.

Cause: its names were qualified by their spelling alone.

Fix: `StandardBodies` binds each statement and qualifies every call, and `StoredDefinitionGuard` preserves it like a view.

Cost: none. Unlike in PostgreSQL, a body does not prevent dropping what it uses, unless another object would take its place.

Test: `stored_definitions.sql` in `ScriptedComparisonTest`.
