# A replica copied checkpoints for ever

Status: fixed

Found by the full `ordo fault-test` with replicas at 71e3321. 13a8d40 has it too, and its manual named it as a limit.

Symptom: in `replica-kill`, a replica copied 272 MB, found that no site retained its next entry, and started again, until the test gave up.

Cause: a replica receives no entries while it copies, and the donor kept only `log.retention`. Once the cluster wrote more than that during
one copy, no copy could succeed.

Fix: `ReplicaLogRetention` lets the donor's log grow by the checkpoint's size, during the copy and for a minute and four times its duration
afterwards.

Rejected: holding the log at the replica's position, with which a slow replica could fill a site's disk.

Cost: that disk space, at most a quarter of what was free. A nearly full disk gives it up.

Test: `ReplicaLogRetentionTest`.
