# A large COPY after TRUNCATE repeated a part 500 times beside a table lock

Status: fixed

Found by the independent test of clients. No release has it.

Symptom: while another session held `LOCK TABLE`, `BEGIN; TRUNCATE; COPY` of over 32 MiB stopped reading its input for over 90 s, and did not fail.

Cause: `CopyLoad` repeated a part after each 40001 as often as the DDL of a parallel restore requires, also if a lock had caused it.

Fix: a part of a load in a block ends with 40001 at its fifth conflict with a lock.

Cost: such a load no longer outlasts a lock of more than a few seconds.

Test: `LargeCopyTest.loadAfterTruncateFailsAfterAFewAttemptsBesideATableLock`.
