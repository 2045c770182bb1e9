# With `wait`, a waiting rewrite blocks the updates of other partitions

Status: fixed

Found by the independent test of the last fixes at e0775f93. In 0.4.0 those updates committed, and the migration never did.

Symptom: while the COMMIT of a type change waits for a row lock in one partition, an UPDATE with `ordo.row_locks = wait` of an earlier partition waits too. The holder's own gets 40P01.

Cause: the request holds the locks of the earlier partitions while it waits for the next. Certification lets writes pass them, but with `wait` an update requests a row lock, which queues.

Fix: the request names the partitions that have holders first, so the others stay free while it waits. From cluster version 6 it is also the victim of any deadlock, and its site submits it again. After eight
such losses, or half of its timeout, it keeps its locks, so that steady holders cannot starve it.

The new test showed a second bug. A migration with `wait` locked the partitioned table's own, empty storage, and so ran twice. The undone builds then made its commit conflict with each writer, as after a
rollback to a savepoint. A restarted attempt now leaves no such dependency, and that lock is not taken.

Rejected: granting all partitions at once. Beside steady holders in several partitions, that moment never comes.

Cost: with holders in several partitions, an update of one that the request has already taken still waits until the migration has committed, as in PostgreSQL.

Test: `WaitingRewriteTest`, `RewriteLockTest.holderOfOnePartitionLocksARowOfAnotherThatTheCommitHasTaken`, `RewriteLockTest.buildOfARestartedStatementConflictsWithNoWriter`.
