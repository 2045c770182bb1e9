# The routes of a long chain form slowly

Status: open if the sequencer is replaced; otherwise fixed

Found by simulations of [routes through several relays](site-three-links-away.md).

Symptom: when nine sites suddenly lose all links but a chain, its far sites commit nothing for up to 4 s on the rail network.

Cause: a site learned one more link for each round trip. What remains is split votes: the candidates' turns are shorter than a round trip over the chain.

Traces of the two slowest of 60 chains show two delays. In one, a failed campaign lasts 1.7 s, since its timeout allows 200 ms for each relay, and only the first election of a view change
is repeated early. In the other, the election ends after 1.9 s, and the commits then advance in steps for 1.4 s while the origins' backlogs arrive.

Fix: heartbeats [forward the links of distant sites](../decisions/slow-links.md). Of 40 chains, 3 still exceed 3 s.

Failed attempts: [faster requests for lost payloads](lost-payloads-are-fetched-slowly.md) removed 1.6 s. Delaying every campaign by the length of the routes made the worst cases slower.

Test: `PartitionScenarioTest.findsRoutesOfLongChainWithinBound`, which is expected to fail.
