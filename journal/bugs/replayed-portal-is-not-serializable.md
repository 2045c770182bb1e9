# A replayed locking portal was not serializable

Status: fixed

Found by the independent attack on the fixes of transactions at dbf2e56a. No release had the bug.

Symptom: A job was both processed and refunded.

Cause: In replay, a statement between two fetches changed a row that the portal had then returned, and would have skipped.

Fix: A fetch after a replayable update has the whole transaction certified.

Failed attempts: none.

Cost: Such a transaction can get 40001 on a hot row.

Test: `SuspendedPortalReplayTest.replayCannotChangeARowThatWasFetchedLater`.
