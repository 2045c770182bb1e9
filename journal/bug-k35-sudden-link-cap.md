# A sudden cap of all links ends leases

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: the data in flight outlasts a lease. Suspected: the congestion controller gets no sample in the stall, so each new lease releases a full window, and log repair sends queued data again.

Fix: none yet.

Failed attempts: none.

Test: `OpenNetworkBugsTest.keepsLeasesUnderASuddenCap`, which is expected to fail.
