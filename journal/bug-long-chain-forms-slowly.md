# The routes of a long chain form slowly

Status: open

Found by simulations of [routes through several relays](bug-k45-site-three-links-away.md).

Symptom: when nine sites suddenly lose all links but a chain, its far sites commit nothing for up to 6.4 s on the rail network.

Cause: a site learns one more link for each round trip over the route so far.

Fix: none yet. Heartbeats would have to carry the links of other sites.

Failed attempts: none.

Test: `PartitionScenarioTest.findsRoutesOfLongChainWithinBound`, which is expected to fail.
