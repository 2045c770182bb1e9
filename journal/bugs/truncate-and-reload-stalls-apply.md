# A reload after TRUNCATE stalled all sites

Status: fixed

Found by the independent test of the core at 13a8d40.

**Symptom.** No site committed for 23 s.

**Cause.** Certification scanned from a chunk's first absent key to its last, across the deleted rows between two tables.

**Fix.** It scans only if both keys are of one table or index.

**Failed attempts.** None.

**Cost.** None.

**Test.** `SortedCertificationTest`.
