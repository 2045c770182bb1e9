# A former only voter deposes the majority

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: A site restarted on an image from before the cluster grew. It elected itself, the working majority reported
`removed`, and all later commits were lost.

Cause: An only voter voted before it had heard anybody, and every site believed any higher view number.

Fix: `ForkDetector` examines each heartbeat first. The successor of a configuration with one voter needs that voter's ack, so
an only voter with an outdated configuration version has lost writes. Both sides see that from new trailing fields of the
heartbeat. The others drop its messages, and it quarantines its store and log and joins as an empty site. An only voter also
waits before it elects itself,
without a limit if `LastRunFile` has a later configuration. What remains: if that file is reverted too, and no site reaches it during that wait, it commits alone, and those commits end
in its quarantine. It cannot tell that case from a cluster of one site.

Failed attempts: none.

Cost: A cluster of one site restarts 2 s later, or 10 s if its settings name other sites or it cannot write beside
`ordo.conf`.

Test: `ForkScenarioTest`, and `SiteFaultTest.firstSiteOfGrownClusterDiscardsItsFoundingDirectory`.
