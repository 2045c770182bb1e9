# A replay uses a role that its user has lost

Status: fixed from cluster version 6

Found by: the independent test of the fixes to re-execution and role conflicts, at 87bfda63. Release 0.4.0 has it.

Symptom: after `BEGIN; REVOKE clerk FROM app; UPDATE vault SET secret = 'new'; COMMIT`, a transaction of `app` that had read `vault` under `SET ROLE clerk`
was replayed, and stored or returned the new secret. After a rename, a statement in flight ran as the role that had taken its user's name.

Cause: a step carries only the name of its role. The origin checked only the role that was current at `COMMIT`, and only on the catalog that it had applied.

Fix: a replayable commit has a `RoleSection`, with the names and OIDs of its user and of the roles of its steps. After any schema change since its snapshot,
each site checks them before the replay, by the rule that a session uses (`RoleBindings`), and fails the commit with 42501 or 42704.
A re-execution was not affected, since it runs only under the session's current role, which each statement checks.

Cost: a replayable commit grows by about 7 bytes and the name of its user, and by about 4 bytes and the name of each other role. Those of `ordo` under its own role do not.
Until an upgrade is finalized, the bug remains, since sites of 0.4.0 would replay such a commit.

Test: `ReplayRoleTest`.
