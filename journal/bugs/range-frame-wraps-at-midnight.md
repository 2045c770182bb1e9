# A RANGE frame on `time` wrapped at midnight

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: a frame within its offset of midnight was empty. An infinite offset gave empty frames, a large `bigint` one 22003, and a negative or null
one no error.

Cause: the bound was the plain sum of the key and the offset.

Fix: `RangeBound` checks the offset, and computes a bound that neither wraps nor overflows.

Cost: a negative or null offset is an error, as in PostgreSQL.

Test: `range_offsets.sql` in `ScriptedComparisonTest`.
