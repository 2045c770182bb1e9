# A large statement ran out of memory if a STABLE function in a constraint read its table

Status: fixed

Found by the independent test of the fixes at f71e3835. Release 0.4.0 ran such a statement, but [its function saw the wrong rows](stable-condition-sees-own-rows.md).

Symptom: an UPDATE of 150 MB got 53200 with `memory.budget=1200MB`. The same held for a trigger's condition, for a default in COPY, and for a function with dynamic SQL.

Cause: `StatementSnapshot` kept the previous value of each written key on the heap, as it does for BEFORE triggers.

Fix: from the spill threshold on it keeps no further values, and reads the transaction at the savepoint of the statement's start. The write buffer has every version
of a key, also in its files. This serves BEFORE triggers, joins and MERGE too, of which the last two still keep the key of each changed row.

Failed attempts: `StableConditions` avoids the snapshot unless the function can reach the table, which left this case.

Cost: such a statement is not replayed.

Test: `StableConditionsTest.largeUpdateSucceedsIfTheCheckReadsItsOwnTable`, `SpilledTransactionTest`, and the second run of each script of `ScriptedComparisonTest`, whose threshold is 0.
