# The audit log omitted DDL in routines, and CREATE TABLE AS EXECUTE

Status: fixed

Found by the independent tests of access control and of the known issues at e16199f4.

Symptom: a function or DO block created an administrator, and no line named it. A table from a prepared statement had no line either.

Cause: only the type of the client's own statement was examined, and CREATE TABLE AS EXECUTE is a command of the session.

Fix: the executor of DDL reports each statement inside a routine, which only the origin can run. That command is audited too. Until an upgrade from
0.3.0 is finalized, its engine reports none.

Failed attempts: none.

Cost: none.

Test: `AuditLogTest`.
