# to_char of a float had other digits than in PostgreSQL

Status: fixed

Found by PostgreSQL's regression suite at 784a217.

Symptom: `to_char(0.1::real, '0.999999999')` gave 0.100000001 instead of 0.10000, and -0.01 lost its sign with the template `0.9`.

Cause: the exact binary value was formatted like a `numeric`.

Fix: from cluster version 6 on, the fraction ends at the type's precision, and a rounded zero keeps its sign. The finalization rebuilds each index whose routines may make such a call.

Failed attempts: the same change without a rebuild [outdated indexes](upgrade-outdates-to-char-index.md).

Cost: a quoted body has no types, so its index is also rebuilt for a `numeric` with a fraction in the template, for a template that is no literal, and for `EXECUTE`.
Stored generated values keep their digits, and a view from before the finalization formats a `real` as a `float8`.

Test: `CorrectedIndexTest`, and `PostgresComparisonTest`, which no longer excepts these calls.
