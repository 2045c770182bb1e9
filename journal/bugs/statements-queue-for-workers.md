# Statements queued for workers without a bound

Status: fixed

Found by the review of the known shortfalls at 13a8d40.

Symptom: behind 1,200 sleeping statements, a short update waited until they ended.

Cause: the queue had no timeout, and [sleeping statements held the threads](lock-waiters-block-unlock.md).

Fix: a statement that has queued for 2 s gets 53000, unless it has begun its result, a load or a commit, or its session holds an
advisory lock.

Cost: none.

Test: `WorkerPoolTest.onlyARefusableTaskExpiresInTheQueue`.
