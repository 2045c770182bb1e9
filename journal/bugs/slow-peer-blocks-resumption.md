# A peer with slow links and a longer log blocks the resumption after an outage

Status: fixed

Found by a review of `AbsentVoterWait` at 36ccae7, and shown in the simulation.

Symptom: after a total outage, two well-connected sites of three stayed `rejoining` for as long as the third had links of 400 ms.

Cause: a site waits until it has copied each connected peer's later log, but `LogRepair` copied nothing from a peer that answers late.

Fix: a site that does not vote yet, and hears no working majority, copies from any connected peer.

Failed attempts: none. A time limit on the wait was rejected, because the entries may be commits that another disk has lost.
If a peer's heartbeats pass and its log does not, the wait therefore lasts until 10 s after that peer is stopped.

Cost: none.

Test: `AbsentVoterScenarioTest.copiesLaterLogOfPeerWithSlowLinks` and `waitsForLaterLogThatCannotBeCopiedUntilItsSiteStops`.
