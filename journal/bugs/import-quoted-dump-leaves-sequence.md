# An import left the sequences of a quoted dump at 1

Status: fixed

Found by the second independent test of operations at 13a8d40.

Symptom: with a schema from `pg_dump --quote-all-identifiers`, new rows repeated imported ids.

Cause: `NameRewriter` recognized `nextval` and `regclass` only without quotes, so the default had no known sequence.

Fix: it accepts quoted names, `CAST` and `currval`.

Cost: none.

Test: `StoredCallsTest.defaultDependsOnItsSequenceInAnySpelling`.
