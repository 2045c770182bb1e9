# A parameter in the predicate of ON CONFLICT got 42P10

Status: fixed as a wrong error code. The statement is still unsupported

Found by the independent test of clients, with the test suite of SQLAlchemy 2.1.3.

Symptom: `ON CONFLICT (name) WHERE state = $1` got 42P10, as if the partial index did not exist. PostgreSQL selects the index by the bound value while it makes custom plans.

Cause: a statement's arbiter is selected when it is compiled, without the parameters' values, and that plan serves each execution and replay.

Fix: from cluster version 6, it gets 0A000 with a hint if a partial index has its keys. The SQL reference names the limit and the form for SQLAlchemy.

Failed attempts: none. Selecting the arbiter at each execution was not attempted.

**Cost:** none.

Test: `ConflictPredicateTest`.
