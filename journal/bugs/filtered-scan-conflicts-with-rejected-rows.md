# A filtered DELETE on partitions, or under a policy with a setting, conflicted with the rows that it rejects

Status: fixed

Found by: the independent test of the transaction core at e16199f4.

Symptom: `DELETE FROM holds WHERE is_expired` on 20,000 rows got 40001 beside an update of a row that is not expired. On a plain table it commits.

Cause: a step had one filtered range, which is the scan of one table: `TableScan.findOutermost` ends at the scan of a partition. Under a policy,
`countLocalFilters` stopped at the first condition that reads a setting, and the statement's own conditions must follow it, so that they see no hidden row.

Fix: from cluster version 6 on, each partition of the outermost scan has its own filtered range, and its own predicate read, which names it by a captured value.
A captured setting counts as an input of the condition, unless the statement may have changed a setting.

Cost: a scan of over 256 partitions is not filtered, and a transaction that cannot be replayed has predicates for its 64 largest. `SKIP LOCKED` gets neither change.

Test: `UnfilteredScanTest`.
