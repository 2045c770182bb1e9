# One text of 150 KB kept a migration with regexp_replace from committing

Status: fixed

Found by: the independent test of the fixes to the core. No release had the bug.

Symptom: a generated column with a global `regexp_replace` got 40001 beside any writer.

Cause: [the limit on a row's work](oversized-row-in-build-halts-cluster.md) counted the most that each match can read, which is quadratic. The transaction then
did the work itself.

Fix: in a build, the search counts the characters that it reads.

Test: `BuildLimitsTest.globalSearchIsChargedForWhatItReads`.
