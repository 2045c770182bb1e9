# A batch of updates with long IN lists never committed

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** 40001 on an idle cluster.

**Cause.** The origin planned each predicate with its own budget, and certification all with one.

**Fix.** `PredicatePlanning` plans them with one budget at the origin. A scan whose predicate does not fit is certified.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CommitFallbackTest`.
