# A CHECK with a pattern in an array never committed beside many updates

Status: fixed

Found by the independent test of the last fixes at e0775f93. It commits in 0.4.0, whose COMMIT has no bound on its work.

Symptom: `ADD CHECK (email ~* ANY (ARRAY['^[a-z0-9äöü]+...']))` got 40001 in 6 of 6 attempts beside 3,800 updates a second.

Cause: a build's work [must not depend on a cache](build-commit-depends-on-regex-cache.md), so each row is charged for compiling its pattern, unless that is a constant operand. An array's element was not.

Fix: a pattern is not charged if the row has evaluated a constant with its text. That covers arrays of up to 128 elements, CASE, and the parameters and variables of routines.

Failed attempts: none was built. Charging each distinct pattern once depends on the order in which a site computes the rows.

Cost: a case-insensitive pattern with classes and non-ASCII characters that is computed for each row, such as by concatenation with a parameter, is still charged.

Test: `RegexChargeTest.onlyAPatternThatIsNoConstantIsChargedForEachRow`.
