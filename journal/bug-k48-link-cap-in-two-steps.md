# A cap of all links in two steps ends leases

Status: open

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements get 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: as for [a sudden cap](bug-k35-sudden-link-cap.md). In the simulation it needs a first step that leaves the links above the load: 4 and then 0.35 Mbit/s fails, and 3.5 and then 0.35 Mbit/s does not.

Fix: none yet.

Failed attempts: none.

Test: `OpenNetworkBugsTest.keepsLeasesUnderACapInTwoSteps`, which is expected to fail.
