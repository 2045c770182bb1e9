# A cap of all links in two steps ends leases

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements got 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause, fix and cost: as for [a sudden cap](sudden-link-cap.md).

Test: `SlowLinkScenarioTest.keepsLeasesUnderACapInTwoSteps`. Its second step is to an eleventh, at which [some other seeds fail](deep-link-cap-outlasts-the-deadline.md): 5 of 40.
`OpenNetworkBugsTest.keepsLeasesUnderACapInTwoStepsWithOtherSeeds` is expected to fail.
