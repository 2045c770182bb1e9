# A STABLE function in a CHECK or a trigger's condition saw its statement's rows

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: a trigger for the first sale did not fire, and a CHECK passed that PostgreSQL refuses.

Cause: both were evaluated on the current state of the transaction.

Fix: a modification of a table or partition with such a call has a snapshot, which `Execution.statementSnapshot` passes to its writers. The condition
of an AFTER STATEMENT trigger is evaluated when the trigger is queued.

Failed attempt: a snapshot for every STABLE call. An UPDATE of 150 MB then got 53200, although its function read no table. `StableConditions`
now asks for one only if routines, views and policies lead to the table's hierarchy, or to dynamic SQL.

Cost: such a statement keeps the previous value of each key that it writes in memory, as one with a BEFORE trigger does.

Test: `statement_snapshots.sql` in `ScriptedComparisonTest`.
