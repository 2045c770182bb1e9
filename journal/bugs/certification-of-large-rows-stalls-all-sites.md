# Certification scanned large rows again

Status: fixed

Found by the independent test of access control at 13a8d40.

**Symptom.** No site committed for 15 s.

**Cause.** The bound on scanned ranges counted rows, but neither bytes nor empty ranges.

**Fix.** Each 2 KiB of a row and each empty range count as a row, so the origin validates such ranges. A step sends each read
once.

**Failed attempts.** None.

**Cost.** More transactions need a table watch. Beyond 64 MiB, point reads of large rows count as ranges too.

**Test.** `CertificationCostTest`.
