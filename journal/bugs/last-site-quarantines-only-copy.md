# The last site quarantines the only copy

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: The last site of a shrunken cluster waited for a donor instead of exiting.

Cause: "The only site" was taken from `ordo.conf`.

Fix: `VoterCountFile` keeps the number of other voters outside the store.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.lastSiteOfShrunkenClusterKeepsItsDamagedStore`.
