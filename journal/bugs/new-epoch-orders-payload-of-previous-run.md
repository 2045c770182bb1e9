# A restarted sequencer ordered a payload of its previous run out of turn

Status: fixed

Found by `BroadcastSimulationTest`, with seed 2088, after another fix had changed its schedule.

Symptom: a new sequencer halted with "duplicate or gap in payloads", before it had sent that entry.

Cause: it held a fetched payload of its own previous run. The end of a submission epoch in the new run then marked that payload's counter as the start of an epoch.

Fix: an epoch starts only in the queue of its own incarnation.

Failed attempts: none.

Cost: none.

Test: `PayloadPoolTest`.
