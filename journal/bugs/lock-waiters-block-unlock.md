# Lock waiters took all workers

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: with 1,100 waiters for an advisory lock, its holder's unlock, scans and TLS logins hung.

Cause: waiting statements counted toward the 1,024 threads for long tasks.

Fix: lock waits and `pg_sleep` report themselves through `WorkerWaits`. Each gets an extra thread at once, and beyond a limit of
their own they get 53000.

Cost: at most 1,280 to 4,096 statements of a site wait at once, depending on its heap.

Test: `WorkerPoolTest.waitingTasksDoNotDelayTheTaskThatReleasesThem`.
