# A procedure that commits reported the machine's uptime as its latency

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: `/status` and the metrics showed a commit latency of hours.

Cause: only a statement set the start time, and a procedure's later transactions begin none.

Fix: their latency runs from the start of their commit.

Failed attempts: none.

Cost: none.

Test: `CommitLatencyTest`.
