# pgjdbc's own retry lost the request id

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: an INSERT with generated keys beside ADD COLUMN committed without its request id, so its repetition committed again.

Cause: when the 0A000 arose at the commit, the rollback consumed the id before the session could keep it.

Fix: `TransactionBlock` applies the same rule to a failed commit as to a failed statement.

Cost: none.

Test: `StatementDescriptionTest.resultTypeChangeAtTheCommitLeavesTheRequestIdUnused`.
