# A re-execution at COMMIT read the session's later settings

Status: fixed

Found by the independent test of clients at da82c549. Release 0.4.0 has it.

Symptom: a transaction worked for one tenant and then for another, had a statement outside the replayable subset, and met concurrent DDL. It committed the first tenant's rows with the second's
`app.tenant`, also under a policy.

Cause: only statements that had read a setting were excluded from a re-execution. One that read it for the first time there, through another branch or a new default, trigger or policy, got the
value at COMMIT. `currval`, `lastval` and `pg_stat_activity` did the same.

Fix: a repeated statement aborts before it calls a site function, `currval`, `lastval` or `setval`, or reads a site's relation. Its first execution has done none of those.

Failed attempts: none.

Cost: such a transaction gets 40001 even if the setting has not changed, as after a replay.

Test: `ReexecutionTest.repeatedStatementDoesNotReadLaterSessionState`.
