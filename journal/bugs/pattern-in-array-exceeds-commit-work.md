# A CHECK with a pattern in an array never commits beside many updates

Status: open

Found by the independent test of the last fixes at e0775f93. It commits in 0.4.0, whose COMMIT has no bound on its work.

Symptom: `ADD CHECK (email ~* ANY (ARRAY['^[a-z0-9äöü]+...']))` got 40001 in 6 of 6 attempts beside 3,800 updates a second.

Cause: a build's work [must not depend on a cache](build-commit-depends-on-regex-cache.md), so each row is charged for compiling its pattern, unless that is a constant operand. An array's element is not.

Not yet tried: charging each distinct pattern once for each commit.

Test: `RegexChargeTest.patternOfAConstantArrayIsChargedForEachRow` is expected to fail.
