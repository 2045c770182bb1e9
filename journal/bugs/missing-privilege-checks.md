# Some statements lacked PostgreSQL's privilege checks

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: statements succeeded without USAGE on a schema, EXECUTE on a function in a view or default, SELECT for ON CONFLICT or
`lastval`, or UPDATE for a locking clause on a view.

Cause: each check was missing, or was made only for the owner of a stored definition.

Fix: USAGE is checked where a statement names a type, an object of DDL or a `regclass`. EXECUTE is checked at the call, so that
unused columns of a view need none. `LockingPrivileges` follows a locking clause through views and subqueries. Replays below
cluster version 4 omit the new checks. Index expressions need no EXECUTE, because Ordo, unlike PostgreSQL, also evaluates them for
deleted rows.

Cost: roles that relied on the gaps need the grants.

Test: `RoleIsolationTest.statementNeedsThePrivilegesThatPostgresChecks`.
