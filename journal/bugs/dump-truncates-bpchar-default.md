# pg_dump cut a `bpchar` default to one character

Status: fixed

Found by: the independent test of the fixes to operations.

Symptom: `DEFAULT 'EUR'::bpchar` was restored as 'E'. No release had the bug.

Cause: [the fix for Debezium](debezium-replaces-null-values.md) printed that cast as `character`.

Fix: a cast without a modifier keeps the name `bpchar`.

Cost: none known.

Test: `ColumnDefaultTest.constantDefaultsAreShownAsTypedLiterals`.
