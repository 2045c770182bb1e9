# The routes of a long chain form slowly

Status: open if the sequencer fails at the same time and the election is tied; otherwise fixed

Found by simulations of [routes through several relays](site-three-links-away.md).

Symptom: when nine sites suddenly lose all links but a chain, its far sites committed nothing for up to 4 s on the rail network.

| Cause | Fix |
| --- | --- |
| A site learned one more link for each round trip | Heartbeats [forward the links of distant sites](../decisions/slow-links.md) |
| A site without a direct majority waited for routes before it campaigned, but not before it offered its vote to the successor. That offer started a view, and deposed a reachable sequencer | The offer waits too |
| Both ends of the chain campaigned before they knew each other's rank | The wait is up to twice as long while a distant peer is not known to be a candidate |
| A split vote was repeated after 200 ms for each relay, and early only in the first election | On long routes, the first two are repeated after 100 ms for each relay |
| The origins sent their backlogs only to the new sequencer, and the followers fetched them in several round trips | On long routes, they go to all sites |

| Random chains, simulated | Before | After |
| --- | --- | --- |
| The sequencer is in the chain | 4 of 100 over 3 s, up to 3.9 s | None of 200, up to 2.7 s |
| It is cut off as well | 2 of 80 over 3 s, up to 4.0 s | 1 of 200, at 3.3 s |

Failed attempts: [faster requests for lost payloads](lost-payloads-are-fetched-slowly.md) removed 1.6 s. Delaying every campaign by the length of the routes made the worst cases slower,
and so did a fixed 400 ms. Repeating a split vote after 50 ms for each relay gave more slow runs. Longer turns changed nothing.

Cost: if the sequencer fails while the chain forms, commits resume 0.1 s later on average. A new view on a chain sends each backlog over all links, as the live stream does.

Test: `PartitionScenarioTest.findsRoutesOfLongChainWithinBound` and `electsSequencerOfLongChainWithinBound`. `repeatsTiedElectionOfLongChainWithinBound` is expected to fail, at 3.3 s.
