# A removed site serves its old checkpoint

Status: fixed

Found by the independent test of the core's fixes, as a lead; the other two cases by reading the code.

Symptom: after its restart, a removed site reported `rejoining` and gave its outdated rows to an empty site, and `recover-majority` ended its process. It served only members of its own
last configuration, which had a right to those rows. A modified program with a removed site's key could also fetch new payloads, or request a configuration.

Cause: `Heartbeats` took a restarted site outside its configuration for a new one, and `Recovery` did not check the donor's own membership.
`Broadcast` believed any relay about a frame's source, and did not check the requester of a forwarded payload request.

Fix: a site whose log admits one of its earlier runs, and no longer lists it, is `removed` and refuses to be a donor. A request that needs membership needs it of the relay and
the requester too. A site must still believe an unknown sequencer, which may have been added in its absence, so a leaked key still calls for new certificates.

Failed attempts: none.

Cost: the rows of a removed site are available only through `ordo backup --config`.

Test: `AdministrationTest.aRemovedSiteServesNoCheckpointAfterItsRestart`, `RaceTest.ignoresRequestThatNonMemberRelays` and `sendsNoPayloadToRemovedRequester`.
