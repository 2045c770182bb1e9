# A generated request id of a sold-out sale resolved as committed

Status: fixed

Found by the independent fault run at 95abc6ce, in 1 of 46,439 attempts.

**Symptom.** After a 40003, the shop reported a sale that did not exist.

**Cause.** Replay had made the sale an update of no row. `GeneratedRequestTable` recorded only failures, so that counted as committed.

**Fix.** A commit without a write is recorded like a failure, as under a client's own id.

**Cost.** One row for each such commit.

**Test.** `GeneratedRequestIdTest.saleThatReplayFindsSoldOutIsAborted`.
