# A text literal made a restore lose a generated column or a view

Status: fixed

Found by: the independent test of the last fixes.

Symptom: with `source = 'public.report'` in its expression, the column was restored as a plain one. No release had the bug.

Cause: every literal that spells a name counted as a dependency, and pg_dump broke the false cycle.

Fix: literals count only in an expression that involves `regclass` or a similar type.

Cost: in an expression that does involve such a type, a text that spells a name still counts.

Test: `StoredNamesTest.textLiteralThatSpellsANameIsNoDependency`.
