# A restored memory snapshot can acknowledge another payload

Status: fixed

Found by the independent test of the core at 784a217, by reading. It was not shown on a running cluster.

Symptom: a process that is restored from a snapshot reuses its payload counters. It could answer a new commit with the outcome of one from before the restore.

Cause: both checks for that case could miss it: the echo of a heartbeat if the clock kept running, and a peer's ack if a message of a later view came first.

Fix: `Rejoining` compares the peer's ack with this incarnation's latest, in any view. `Submissions` compares each fetched payload of its own with what it has submitted.
Either mismatch restarts the site as suspect.

Failed attempts: none.

Cost: none.

Test: `RaceTest.stopsWhenPeerHasUnknownAckOfEarlierView` and `stopsWhenLogHasOwnPayloadThatItDidNotSubmit`.
