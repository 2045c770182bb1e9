# A site three links from the sequencer counts as cut off

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: it refused updates, although the network was connected.

Cause: `Peers` relayed through at most one site.

Fix: where no single relay has both links, `RouteSearch` finds a route over the links that the peers report. The source nests one
`Relayed` frame for each relay, so no frame can loop. A site of 0.2.0 can be only the first relay.

Failed attempts: with the timeout of a direct link, the far end of a chain of 9 sites kept suspecting the sequencer. `Peer.isResponsive` now allows for each further relay.

Cost: none with at most one relay. Longer routes are learned one link at a time. In 24 simulations of each size on the rail network, the sudden loss of all links but a
chain delayed commits by up to 1.6 s with 5 sites, 2.5 s with 7, and 6.4 s with 9.

Test: `SlowLinkScenarioTest.commitsThreeLinksFromTheSequencer`, and `PartitionScenarioTest.commitsAtEverySiteOfChain`.
