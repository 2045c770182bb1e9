# A function captured a call in a stored definition

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: an ordinary role's `CREATE OR REPLACE FUNCTION md5(varchar, int DEFAULT 0)` changed an administrator's view, read
the masked column, and ran as the administrator.

Cause: definitions are stored as text and bound again by name. The check skipped replaced functions, special syntax such as
`TRIM`, and definitions whose owner lacked a privilege.

Fix: after each DDL statement, `StoredDefinitionGuard` binds the definitions that it may affect in the old and the new
catalog, without privileges, and compares what each name denotes (`NameRecorder`). If that differs, `DefinitionRewriter`
adds schemas and aliases and compares again. If it still differs, the statement gets 0A000. The stored text stays in syntax
that earlier releases bind alike.

Cost: DDL that creates or renames an object searches all definitions for its name. A closer overload in the schema of the
called function, or of special syntax, is refused where PostgreSQL accepts it. Definitions that were captured earlier stay
so until the function is dropped.

Test: `StoredCallsTest`, and `stored_definitions.sql` in `ScriptedComparisonTest`.
