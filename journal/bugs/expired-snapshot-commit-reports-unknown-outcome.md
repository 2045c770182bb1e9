# COMMIT on an expired snapshot reported an unknown outcome

Status: fixed

Found by the independent test of the core at 98b4f529.

Symptom: Beside repeated TRUNCATEs and reloads, and without any fault, the COMMIT of an older transaction got 40003, although it was never
submitted. Release 0.2.0 gave XX000 for DDL and large transactions, and committed a plain INSERT.

Cause: Only statements converted `SnapshotExpiredException` to 40001, but COMMIT reads the snapshot too. The session took any failure of a commit
that was not a `SqlException` for a possible submission.

Fix: COMMIT, its preparation and the start of a statement convert the exception. `PendingCommit` turns a failure during the submission into 40003
itself, so any other exception precedes the submission, and the session reports it as XX000.

Failed attempts: none.

Cost: none.

Test: `UnsubmittedCommitTest`.
