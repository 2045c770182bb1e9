# A log repair multiplied its requests

Status: fixed

Found by one of 8,000 seeds of the simulation with standbys.

Symptom: with buffers of 4 KB, 500,000 events were queued, mostly log requests and responses.

Cause: the repair dropped the ranges beyond its memory limit, and requested them again at once, while the first requests were still in flight.

Fix: it requests no further range until it has appended the next one.

Test: `StandbySimulationTest.endsLogRepairThatOverflowsItsBuffer`. It pins that seed, so a change of the protocol's timing can make it miss the case.
