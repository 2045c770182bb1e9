# Unrelated DDL aborted a catalog reader after a locking portal

Status: fixed

Found by the independent attack on the fixes of transactions at 9dd59b61. No release had the bug.

Symptom: 40001 without a changed row, after `LIMIT ... FOR UPDATE` with rows beyond the fetch size.

Cause: The portal's cursor was a step without a statement, which cannot be executed again.

Fix: It is no step, since its plain execution stands for it. A cursor that is still open prevents the re-execution instead.

Failed attempts: none.

Cost: none.

Test: `SuspendedPortalReplayTest.catalogReaderWithAPortalSurvivesUnrelatedDdl`.
