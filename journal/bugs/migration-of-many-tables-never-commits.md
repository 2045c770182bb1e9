# A migration of 60 tables never committed

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** 40001 on an idle cluster.

**Cause.** The tables' definitions counted against the limit on changed keys.

**Fix.** They have their own limit of 256 KiB. The scans of the tables beyond it are certified.

**Failed attempts.** None.

**Cost.** Those tables conflict with their writers.

**Test.** `CommitFallbackTest`.
