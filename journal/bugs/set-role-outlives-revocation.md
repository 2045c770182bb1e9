# SET ROLE outlived the revocation of the membership

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: a session kept its role after REVOKE, and could grant it to itself again.

Cause: `SessionRoles.checkRole` checked only that both roles exist.

Fix: it also checks the membership, for each statement and at the commit.

Cost: none.

Test: `RoleIsolationTest.revokedMembershipEndsTheSessionsRole`.
