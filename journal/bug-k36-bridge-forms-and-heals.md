# A bridge that forms or heals stalls commits

Status: open for a bridge that forms on busy cores, where one run at 80c28d1 had errors and an answer after 1.43 s; otherwise fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: sites stalled for up to 2.8 s when a partition with a bridge healed. On busy cores, a bridge that formed caused errors.

Cause: at the healing, `Peers` left the relay once heartbeats passed the direct link, while its other lanes still dialed and dropped frames. In the simulation, a redial of 1.1 s stalls commits for 1,107 ms. At the forming, a busy bridge has the faults of [a restarted one](bug-k37-restarted-bridge.md). That they caused the observed errors is not proven: on idle cores, the forming took 0.7 s before their fix too.

Fix: `Peers` keeps the relay until `Network.isConnected` reports all lanes.

Failed attempts: none.

Cost: the relay stays in use up to a second longer.

Test: `PartitionScenarioTest.keepsTheRelayUntilAllChannelsOfAHealedLinkAreConnected`. `BridgeScenarioTest` covers the forming, with a model of a slow receiver.
