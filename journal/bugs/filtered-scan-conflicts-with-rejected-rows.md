# A filtered DELETE on partitions, or under a policy with a setting, conflicts with the rows that it rejects

Status: open

Found by: the independent test of the transaction core at e16199f4.

Symptom: `DELETE FROM holds WHERE is_expired` on 20,000 rows gets 40001 beside an update of a row that is not expired. On a plain table it commits.

Cause: a step has one filtered range, which is the scan of one table: `TableScan.findOutermost` ends at the scan of a partition. Under a policy,
`countLocalFilters` stops at the first condition that reads a setting, and the statement's own conditions must follow it, so that they see no hidden row.

Fix: none. A step and a predicate read need one range for each partition, and a predicate needs the captured settings. Both change the format of a commit.

Test: `UnfilteredScanTest`, two of whose cases are expected to fail.
