# An absent site cannot copy from added sites

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: A site that had missed the addition of all its donors stayed in `state_transfer`.

Cause: `PeerNetwork` kept addresses only for the sites of its own, old configuration.

Fix: The announced address of any other site serves for bulk channels.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.absentSiteCopiesFromSitesThatWereAddedMeanwhile`.
