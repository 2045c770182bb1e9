# A name in a parameter escapes certification before the first write

Status: fixed

Found by the independent test of the fixes at cc37024a. 13a8d40 has it too.

Symptom: a block probes for a table with `$1::regclass` under a savepoint, gets 42P01, and writes to a fallback table. A migration meanwhile creates the
table from the fallback's rows. Both commit. A stored `$1::regclass` can likewise keep the OID of a replaced table. Failed `regtype` and enum parameters,
and PREPARE with a missing type, behave alike. A literal is certified.

Cause: Bind decodes a parameter outside any statement, and records that read only once the transaction has written.

Fix: `NameLookups` keeps each lookup as a repeatable read of a name and its object, which a re-execution checks again. See [the decision](../decisions/stored-bound-trees.md).

Failed attempts: b33571fa recorded the lookup as an operation after the first read. A re-execution cannot repeat an operation, so the waiter of
`pg_advisory_xact_lock($1::regclass::oid::bigint)`, and ordinary catalog queries before a write, got 40001 beside unrelated DDL. It was undone.

Cost: none.

Test: `NameParameterTest`.
