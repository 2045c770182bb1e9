# Lost payloads are fetched too slowly from distant peers

Status: fixed

Found by a review of `RequestWindow` at 36ccae7, and shown in the simulation.

Symptom: with round trips of 160 ms, a follower that lacked one origin's stream committed with over 1 s of delay. Lost frames stalled an origin for as long.

Causes: the window grew only with answers within 100 ms. The sequencer requested a gap once. A site behind a relay asked the distant holder, although the relay had the payloads.

Fix: an answer is timely within its link's round trip plus 50 ms. An unanswered gap is requested again unless the links have queues. The relay is asked first.

Failed attempts: none.

Cost: none.

Test: `RepairScenarioTest.fetchesAllPayloadsOfAnOriginFromADistantPeer`, `PayloadGapTest`, and `PartitionScenarioTest.electsThroughHubWhoseDiskIsStalled` with 1.5 s.
