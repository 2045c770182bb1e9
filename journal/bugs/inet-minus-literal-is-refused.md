# An address minus an untyped literal got 22P02

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: `inet '10.0.0.5' - '10.0.0.1'` failed.

Cause: the difference of two addresses was missing, so the literal was read as an offset.

Fix: the operator exists.

Cost: as in PostgreSQL, a quoted offset or an untyped parameter there needs a cast to `bigint`.

Test: `range_offsets.sql` in `ScriptedComparisonTest`.
