# With `wait`, a waiting rewrite blocks the updates of other partitions

Status: open

Found by the independent test of the last fixes at e0775f93. In 0.4.0 those updates committed, and the migration never did.

Symptom: while the COMMIT of a type change waits for a row lock in one partition, an UPDATE with `ordo.row_locks = wait` of an earlier partition waits too. The holder's own gets 40P01.

Cause: the request holds the locks of the earlier partitions while it waits for the next. Certification lets writes pass them, but with `wait` an update requests a row lock, which queues.

Not yet tried: granting the locks of all partitions at once.

Test: `WaitingRewriteTest` is expected to fail.
