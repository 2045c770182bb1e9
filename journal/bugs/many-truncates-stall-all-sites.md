# Many TRUNCATEs in one transaction stalled all sites

Status: fixed

Found by the independent test of access control at 13a8d40.

**Symptom.** No site committed for 11 s.

**Cause.** Each TRUNCATE sent range deletions, whose cost in the store is quadratic.

**Fix.** The commit omits the deletions of storage that the transaction itself allocated, which leaves one for each table and
index.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CertificationCostTest`.
