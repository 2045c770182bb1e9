# The routes of a long chain form slowly

Status: open

Found by simulations of [routes through several relays](site-three-links-away.md).

Symptom: when nine sites suddenly lose all links but a chain, its far sites commit nothing for up to 4.8 s on the rail network.

Cause: a site learns one more link for each round trip over the route so far.

Fix: none yet. Heartbeats would have to carry the links of other sites.

Failed attempts: [faster requests for lost payloads](lost-payloads-are-fetched-slowly.md) removed 1.6 s. The longest route still takes 2.3 s to form, and 0.7 s for each round trip.

Test: `PartitionScenarioTest.findsRoutesOfLongChainWithinBound`, which is expected to fail.
