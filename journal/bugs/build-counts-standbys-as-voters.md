# Builds waited forever while a majority of the voters worked

Status: fixed

Found by: the independent test of the operator's tools at e16199f4.

Symptom: with three voters and a standby, CREATE INDEX and every spilled transaction hung while the region with the standby was down. So they did with one dead
voter beside an added site that had not started.

Cause: `OwnBuild` compared the ready sites with half of all configured sites. `DigestMonitor` counted an added site, and a replica's readiness counted both
kinds.

Fix: all three call `Cluster.isTrueForMajority`, which counts the voters of the configuration. A replica takes them from its applied state.

Test: `BuildMajorityTest`.
