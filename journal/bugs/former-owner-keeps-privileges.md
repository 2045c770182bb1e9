# A former owner kept its privileges

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: after OWNER TO, the former owner still had what a GRANT had given it while it was the owner.

Cause: the grants stayed as they were.

Fix: a change of owner removes the former owner's grants, also on owned sequences. As in PostgreSQL, changing a schema's owner
needs CREATE on the database.

Cost: none. Grants that earlier changes of owner left behind need a REVOKE.

Test: `RoleIsolationTest.formerOwnerKeepsNoPrivilege`.
