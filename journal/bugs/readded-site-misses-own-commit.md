# Reads miss own commits at a site with a lost site's id

Status: fixed

Found by the independent test of the order at 13a8d40.

Symptom: After `recover-majority`, commits did not wait for a new site with an old id.

Cause: `PeerProgress` kept the highest seqno of any run with that id.

Fix: A starting lease, and the end of a replica's run, reset it.

Failed attempts: none.

Cost: none.

Test: `VisibilityWaitTest.waitsForNewSiteWithIdOfLostSiteThatWasAhead`.
