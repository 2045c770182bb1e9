# The first queue after a deep fall of the bandwidth outlasts the deadline

Status: open

Found by the simulation of [a sudden cap](sudden-link-cap.md) over many seeds.

Symptom: the commits that are in flight at the fall can get 40003, and statements 57P03 or 25006 for some seconds.

Cause: a site learns of the fall one commit latency plus 50 ms later. Below a tenth to a twentieth of the load, what it has sent by then takes over 3 s. If control frames wait behind payloads on each of three hops, a sixth can be enough at 0.5 Mbit/s.

Fix: none is known. Sent bytes cannot be withdrawn from a connection. In the test, a site has sent about 240 KB to each peer before it can know of the fall, and those take 6 s.
Only a fixed limit in flight prevents that, of about 40 KB for this fall. It would cap each site at 0.4 MB/s on healthy links, and a deeper fall would still exceed it.

Failed attempts: see the sudden cap.

Test: `OpenNetworkBugsTest.answersInTimeAfterAFallToAFortieth`, which is expected to fail.

A bridge that forms on links with under a third to spare has the same effect in the simulation, also at 36ccae7, because relaying triples their load:
`ReroutingScenarioTest.answersInTimeAcrossABridgeWithoutSpareBandwidth`, which is expected to fail too.
