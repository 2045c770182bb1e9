# A column merged by USING lost its scale

Status: fixed

Found by the third audit.

Symptom: an inner join of the integer 1 and the numeric 1.00 gave 1, where PostgreSQL gives 1.00.

Cause: the merged column always had the left value.

Fix: as in PostgreSQL, it has the right value if only that needs no cast. A first fix ignored that dropping a type's
modifier is a cast too; `side_effects.sql` has those cases.

Cost: below cluster version 4, such a statement is not replayed.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
