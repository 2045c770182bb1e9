# Floats had other digits than in PostgreSQL

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: `extra_float_digits` was ignored, `to_char` printed digits beyond the type's precision and no sign of a rounded
zero, and `avg` of -0 was -0.

Cause: these cases were not implemented.

Fix: they follow PostgreSQL. The setting applies to results, but not to casts: an index on such a cast must not depend on the
session.

Cost: none.

Test: `SessionValuesTest`, `PostgresComparisonTest` and `side_effects.sql` in `ScriptedComparisonTest`.
