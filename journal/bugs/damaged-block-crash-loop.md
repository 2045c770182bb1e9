# A damaged block at start-up causes a crash loop

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: The site exited at each start, and never quarantined its store.

Cause: `SiteServer` took a store failure before the end of the start for fatal.

Fix: It is handled like a later one.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.survivesStoreFailureDuringStart`.
