# Unrelated DDL aborted the commit of Flyway's history row

Status: fixed

Found by the independent test of clients at 36ccae7, once, with two instances on different schemas.

Symptom: A migration was committed without its history row, so it would run again.

Cause: A transaction that has queried the catalog conflicts with every schema change. Its origin executed it again at COMMIT, but not
when a change was ordered between that and the commit.

Fix: After such an abort, the origin executes the transaction again, and submits it if all results are the same. It keeps its advisory
locks meanwhile.

Failed attempts: none.

Cost: Under continuous DDL, such a COMMIT takes up to 10 s before it gets 40001. Its locks are released one commit latency later.

Test: `OvertakenCommitTest`.
