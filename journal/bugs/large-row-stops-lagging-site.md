# A site that has missed a large row never rejoins over slow links

Status: fixed

Found by the independent test of the core, and by a search for the cause of [the replica's halt](large-row-stops-replica.md) elsewhere, at 36ccae7.

Symptom: with two rows of 3 MB and links of 5 Mbit/s, a restarted site was still `rejoining` after 70 s. In the simulation, it fetched one such row 250 times.

Cause: `LogRepair` gave a request up after 0.8 s, asked another peer, and discarded the first response when that arrived.

Fix: repeated timeouts back off. After a late response, `SlowTransfers` allows twice the wait for it, but at most the time that its largest entry takes at 1 Mbit/s. That site now rejoins in 24 s.

Failed attempts: none.

Cost: if a connection then loses all pending requests while its peer stays healthy, they are repeated only after that time.

Test: `RepairScenarioTest.rejoinsBehindEntriesThatOutlastTheRepairTimeout`.
