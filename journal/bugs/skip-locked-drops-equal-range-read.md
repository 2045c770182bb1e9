# A count after SKIP LOCKED on the same range ignored deletions

Status: fixed

Found by an independent test of transactions at e16199f4.

Symptom: a transaction polled an index range with `SKIP LOCKED`, counted it, and stored the count. It committed after a deletion from that range, in a write skew.

Cause: the scan's range ignores deletions. The commit dropped the count's range as a repetition of it, and `ReadSetCheck` took them for equal too.

Fix: both compare that flag.

Failed attempts: none.

Cost: none.

Test: `StatementLockTest.countAfterAScanOfTheSameRangeConflictsWithADeletion`.
