# The outcome of a build depended on each site's cache of regular expressions

Status: fixed

Found by an independent test of the fixes at 367fb8c1.

Symptom: one site acknowledged the COMMIT of an index with `WHERE note ~* 'zürich'`, and the others aborted it. The transaction was lost.

Cause: compiling a case-insensitive pattern that is not ASCII was charged only on a miss of the cache, and that charge exceeded the allowance of a row after the seal.

Fix: a build is charged for each use of a pattern that is no constant, whatever the cache holds. A literal character no longer takes a search of all characters, so only classes and escapes are charged.

Failed attempts: charging constant patterns too kept a CHECK with seven classes from committing beside 2,700 updates a second.

Cost: a build that computes such patterns from its rows takes fewer concurrent writes in each round of its seal.

Test: `RegexChargeTest`.
