# An array function blocked an event loop

Status: fixed

Found by the independent test of access control at 13a8d40.

Symptom: an UPDATE of 400 rows delayed the loop's other sessions by 11 s.

Cause: a statement moved to a worker only after many rows, and work on arrays counted as none.

Fix: every fourth row, and during planning, a statement that has run for 100 ms moves to a worker. There it checks for
cancellation as often. One call of a function is still not interrupted.

Cost: one read of the clock for four rows.

Test: `WorkingMemoryTest.fewExpensiveRowsLeaveTheEventLoopAndObeyTheTimeout`.
