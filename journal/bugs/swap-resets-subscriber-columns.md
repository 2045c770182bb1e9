# A swap of unique values reset a subscriber's own columns

Status: fixed by [recorded commits](../decisions/recorded-commits.md). The stream has the real history, and stops where a subscriber cannot follow it. The rest describes 0.3.0.

Found by: a review of the fixes to the change stream. No release had the bug.

Symptom: after a migration that swapped unique values, the columns that only the subscriber has were back at their defaults.

Cause: to avoid a duplicate, the stream deleted and inserted each row in or behind a cycle of updates.

Fix: `UpdateOrder` sends one row of each cycle twice, first with a temporary value that `TemporaryRows` has checked against the table's old
and new constraints. It tries the values that the transaction gave the row, NULL, and values near the final one: other labels of an enum, an array
with another or a further last element, a `jsonb` document with one changed or added member. Only if all fail is that one row deleted and inserted.

No fix is possible if the constraints leave no free value, as for two rows under `NOT NULL` and `CHECK (slot IN (0, 1))`. Each update changes one
row, the subscriber checks its index after each, and the first must give its row a value that the other holds. The search can also miss a free value,
because a check is an arbitrary function: it tries a few hundred for each scalar, and changes only the top level of a document.

Cost: within such a transaction, a consumer can see a value that was never stored. A subscriber's enum needs the unused labels too.

Test: `PgOutputComparisonTest` and `StreamStopTest`.
