# A new CHECK with a cast to interval accepted a violating concurrent row

Status: fixed

Found by: the independent test of the fixes to migrations and re-execution. Release 0.4.0 has it.

Symptom: a migration that added `CHECK (delay::interval < ...)` committed beside the insertion of `'-1 2:00:00'`, although the same insertion then got 23514.

Cause: the rows that have changed during a migration are checked at its commit if its conditions are immutable, and the cast from text to interval counted as such.
The apply thread evaluated it in the `IntervalStyle` `postgres`, and the origin in the session's style at `COMMIT`.

Fix: such a condition counts as stable there, like one that depends on the time zone, so the migration's scan is certified. Only the origin decides that, so it needs no cluster version.

Cost: a migration that adds such a check to a small table gets 40001 if another session has written the table meanwhile.

Test: `IntervalCheckTest`.
