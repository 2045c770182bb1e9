# A bridge that forms or heals stalls commits

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: sites stalled for up to 2.8 s when a partition with a bridge healed. When it formed, answers took up to 1.5 s, and some were 53000.

Cause: at the healing, `Peers` left the relay once heartbeats passed the direct link, while its other lanes still dialed and dropped frames.
At the forming, traces showed that the wait for lost frames was taken for a queue. That delayed the requests for them by 300 ms and cut the window
to 32 KB, so the backlog grew after the repair, until it counted as an overload.

Fix: `Peers` keeps the relay until `Network.isConnected` reports all lanes. For 0.8 s after a silent link without a queue has failed over to a relay,
the payloads that are sent give no latency sample and are not overdue. The slowest answer fell to 0.8 s.

Failed attempts: ignoring the samples alone was slower than before, since all batches then looked overdue. A full window for the log repair gained nothing.

Cost: the relay stays in use up to a second longer. If the bridge's links cannot carry the relayed load, sites throttle later.

Test: `PartitionScenarioTest.keepsTheRelayUntilAllChannelsOfAHealedLinkAreConnected` and `ReroutingScenarioTest.keepsTheWindowWhenABridgeForms`.
