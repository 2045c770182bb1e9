# Floats had other digits than in PostgreSQL

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: `extra_float_digits` was ignored, and `avg` of -0 was -0.

Cause: these cases were not implemented.

Fix: they follow PostgreSQL. The setting applies to results, but not to casts: an index on such a cast must not depend on the session.

Failed attempts: `to_char` got PostgreSQL's digits too, which [outdated indexes](upgrade-outdates-to-char-index.md).

Cost: none.

Test: `SessionValuesTest`, and `side_effects.sql` in `ScriptedComparisonTest`.
