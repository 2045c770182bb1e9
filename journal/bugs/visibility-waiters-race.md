# A session's thread could change the queues of visibility waiters

Status: fixed

Found by the independent test of operations, once on 13a8d40. It did not repeat on a running cluster.

Symptom: a `NoSuchElementException` on a client event loop, and 40003 for a commit that was applied. By the code, it could also lose a
waiter, or acknowledge a commit before the client's other site showed it.

Cause: if a commit or a resolution is delivered before its callback is registered, the callback runs on the submitting thread. It then
changed queues that belong to the scheduler.

Fix: `Attachments.awaitVisibility` moves such a call to the scheduler.

Failed attempts: none.

Cost: none.

Test: `VisibilityWaitTest.otherThreadLeavesTheWaitersToTheScheduler`.
