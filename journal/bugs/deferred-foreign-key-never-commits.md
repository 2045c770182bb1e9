# A large deferred check never committed

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** Deleting a parent got 40001 on an idle cluster.

**Cause.** Table watches were requested before the deferred checks added their scans.

**Fix.** `Transaction.finishExecution` runs them, and any re-execution, first.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CommitFallbackTest`.
