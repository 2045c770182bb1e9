# Transient read errors quarantine all stores

Status: fixed

Found by the independent test of the fixes to the core at bf1c2c9.

Symptom: After read errors at all sites had ended, every site waited for a donor.

Cause: The repair of unreadable sectors quarantined a store for good at its second read error.

Fix: While no majority works, a site reads such a store every 2 s, and returns to it once all of it is readable.

Failed attempts: ending the quarantine alone left a site with a trimmed log suspect. `UnreadableStore` also restores its vote.

Cost: none.

Test: `SiteFaultTest.returnsToReadableStoreIfNoMajorityWorks`.
