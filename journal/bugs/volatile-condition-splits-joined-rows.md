# A volatile condition kept only some of a row's join partners

Status: fixed

Found by a comparison with PostgreSQL at 71122c50. Release 0.4.0 has it too.

Symptom: a view with `WHERE random() < 0.5`, joined to the lines of its orders, returned a part of each order's lines, and an UPDATE or DELETE changed such a part.
`WHERE charge(o.id)` charged an order once for each line. Two equal window calls with a volatile argument had one value.

Cause: the planner merges subqueries into one join, and tests a volatile condition on its result. It also merged equal window calls.

Fix: from cluster version 6 on, `MemoizedCondition` gives the condition one result for each combination of the row keys of its own tables. `random()` is derived from
those keys and one seed, and other results are kept in a table of at most 16 MiB. A sample of rows without keys is computed once.

Failed attempts: none was built. Testing the condition in its table's scan would run a side effect for rows that the join rejects, and lose the index lookups.

Cost: as in PostgreSQL, `random() < c.rate` has one result for the row of `c`. The [remaining differences](../../docs/reference/sql.md#differences-from-postgresql) are in the count of calls.

Test: `volatile_conditions.sql` in `ScriptedComparisonTest`, and its log of 0.4.0 in `FrozenReplayTest`.
