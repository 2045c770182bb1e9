# A bridge that forms or heals stalls commits

Status: open; fixed for the healing

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: sites stalled for up to 2.8 s when a partition with a bridge healed. On busy cores, a bridge that forms still causes errors.

Cause: at the healing, `Peers` left the relay once heartbeats passed the direct link, while its other lanes still dialed and dropped frames. In the simulation, a redial of 1.1 s stalls commits for 1,107 ms. The cause at the forming is not known.

Fix: `Peers` keeps the relay until `Network.isConnected` reports all lanes.

Failed attempts: none.

Cost: the relay stays in use up to a second longer.

Test: `PartitionScenarioTest.keepsTheRelayUntilAllChannelsOfAHealedLinkAreConnected`. The forming has no test, because the simulation has no model of CPU time.
