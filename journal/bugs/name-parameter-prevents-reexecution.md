# A regclass parameter made a transaction conflict with unrelated DDL

Status: fixed

Found by the independent test of the fixes at cc37024a. It was a regression of b33571fa, and no release has it.

Symptom: after a first read, a `$1::regclass` and a later write got 40001 beside any DDL.

Cause: the lookup was recorded as an operation, which a re-execution cannot repeat.

Fix: before the first write, Bind reads the snapshot's catalog without an operation.

Failed attempts: none.

Cost: that lookup [stays uncertified](name-parameter-escapes-certification.md).

Test: `ReadFreshnessTest.objectNameParameterDoesNotConflictWithUnrelatedDdl`.
