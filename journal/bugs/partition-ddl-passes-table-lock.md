# A change of partitions passes LOCK TABLE

Status: fixed

Found by the review of the fix of `LOCK TABLE`.

Symptom: while a session holds `LOCK TABLE orders`, another attaches or detaches a partition. The locked table gains or loses rows, and its holder can get 40001.

Cause: only writes of rows were checked against locks.

Fix: from cluster version 6, creating, attaching or detaching a partition meets the locks of that partition and its ancestors as an INSERT does. It reserves nothing unless it has to wait.

A spilled update had the opposite fault: it got 40001 for a table lock whose request still waited for another table. It now passes that lock, as other updates do.

`LOCK TABLE ONLY` still covers the partitions. A commit does not show whether it has written a partition through its parent, and those writes must be excluded.

Cost: such DDL beside a table lock gets 40001, or waits with `ordo.row_locks = wait`.

Test: `TableLockTest.lockExcludesTheChangesOfPartitions`, `SpilledTransactionTest.tableLockThatStillWaitsPermitsASpilledUpdate`.
