# A swap of unique values reset a subscriber's own columns

Status: open; fixed wherever a temporary value is found

Found by: a review of the fixes to the change stream. No release had the bug.

Symptom: after a migration that swapped unique values, the columns that only the subscriber has were back at their defaults.

Cause: to avoid a duplicate, the stream deleted and inserted each row in or behind a cycle of updates.

Fix: `UpdateOrder` sends one row of each cycle twice, first with a temporary value that `TemporaryRows` has checked against the table's old
and new constraints. Only if it finds none, as under `CHECK (slot IN (0, 1))`, is that one row deleted and inserted. Without a free value
no sequence of updates passes the subscriber's index. No unused value is derived for enums, intervals, `jsonb` or arrays.

Cost: within such a transaction, a consumer can see a value that was never stored.

Test: `ChangeSenderTest.rewriteThatSwapsUniqueValuesDeletesNoRow` and `swapBesideANewCheckDeletesARowOnlyIfNoValueIsFree`.
`swapWithoutAFreeValueDeletesNoRow` is expected to fail.
