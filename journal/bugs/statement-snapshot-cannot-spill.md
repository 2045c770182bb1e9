# A large statement runs out of memory if a STABLE function in a constraint reads its table

Status: open

Found by the independent test of the fixes at f71e3835. Release 0.4.0 ran such a statement, but [its function saw the wrong rows](stable-condition-sees-own-rows.md).

Symptom: an UPDATE of 150 MB gets 53200 with `memory.budget=1200MB`. The same holds for a trigger's condition, for a default in COPY, and for a function with dynamic SQL.

Cause: `StatementSnapshot` keeps the previous value of each written key on the heap, as it does for BEFORE triggers.

Attempts: `StableConditions` avoids the snapshot unless the function can reach the table. The rest needs a snapshot that spills, or reads of a spilled transaction as of a savepoint.

Workaround: split the statement. A VOLATILE function needs no snapshot, and sees the statement's earlier rows.

Test: `StableConditionsTest.largeUpdateSucceedsIfTheCheckReadsItsOwnTable`, expected to fail.
