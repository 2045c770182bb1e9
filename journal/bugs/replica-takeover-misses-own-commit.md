# Reads miss own commits after two processes shared a replica id

Status: fixed

Found by the independent test of streams and replicas at 13a8d40.

Symptom: Commits stopped waiting for the replica.

Cause: `PeerLease` compared the uptimes of two processes.

Fix: It forgets its renewals at the end of a run, and when the uptime falls.

Failed attempts: none.

Cost: none.

Test: `VisibilityWaitTest`.
