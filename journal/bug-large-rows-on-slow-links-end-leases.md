# Many large rows on slow links end leases

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: suspected: the initial window takes longer than a lease to reach all peers.

Fix: none yet.

Failed attempts: none.

Test: `OpenNetworkBugsTest.keepsLeasesUnderABurstOfLargeRows`, which is expected to fail.
