# Many large rows on slow links end leases

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: statements got 57P03, 25006 and 40003 at connected sites, instead of only 53000.

Cause: the window doubled before its first delayed sample, and a commit that had waited was sent with 200 ms left.

Fix and cost: as for [a sudden cap](sudden-link-cap.md).

Test: `SlowLinkScenarioTest.keepsLeasesUnderABurstOfLargeRows`.
