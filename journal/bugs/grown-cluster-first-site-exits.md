# The first site of a grown cluster exits on a damaged store

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: It exited at each start, beside two intact copies.

Cause: "The only site" was taken from `ordo.conf`.

Fix: `VoterCountFile` keeps the number of other voters outside the store. Until a site has written it once, `ordo.conf`
decides.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.firstSiteOfGrownClusterReplacesStoreWithDamagedMetadata`.
