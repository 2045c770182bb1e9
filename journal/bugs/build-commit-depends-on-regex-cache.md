# The outcome of a build depended on each site's cache of regular expressions

Status: fixed

Found by an independent test of the fixes at 367fb8c1.

Symptom: one site acknowledged the COMMIT of an index with `WHERE note ~* 'zürich'`, and the others aborted it. The transaction was lost.

Cause: compiling a case-insensitive pattern that is not ASCII was charged only on a miss of the cache, and that charge exceeded the allowance of a row after the seal.

Fix: a build is charged for each use, whatever the cache holds. A literal character no longer takes a search of all characters, so only classes and escapes are charged.

Failed attempts: none.

Cost: an index with such a class in its pattern takes fewer concurrent writes in each round of its seal.

Test: `RegexChargeTest`.
