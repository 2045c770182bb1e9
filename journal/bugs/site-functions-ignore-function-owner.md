# Session and slot functions ignored SECURITY DEFINER

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: an ordinary role's SECURITY DEFINER or index function dropped slots and read other users' statements when an
administrator called it.

Cause: these functions asked the session for its role, which does not know the executor's.

Fix: `Execution` runs every site function and site relation through `runSiteActionAs`, during which the session reports the owner
as its role. No function has to know about it. `ordo_resolve_request` still includes the session's own user, or it would answer
`aborted` for that user's commits.

Cost: none.

Test: `RoleIsolationTest.siteFunctionsHaveThePrivilegesOfTheDefiner`.
