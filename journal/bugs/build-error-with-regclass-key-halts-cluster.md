# A duplicate regclass key beside CREATE UNIQUE INDEX ended every site

Status: fixed

Found by: the independent test of the core, of release 0.4.0.

Symptom: a duplicate was inserted just before the migration's COMMIT. All sites exited, and did so again at each start.

Cause: the error's detail prints the key, and a build refuses to read names from the catalog. That refusal was raised outside the translation of a row's
exceptions.

Fix: a build may print names in the detail of a violation. Any other exception of a build at its commit is now handled like that of a replay.

Test: `BuildLimitsTest.lateViolationOfAKeyThatPrintsAsANameFailsTheCommit`.
