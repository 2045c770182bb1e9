# A terminated pipeline got a 40003 without a request id

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: `pg_terminate_backend` hit a session whose first pipelined update had lost a conflict. The client got 40003, and no id to resolve.

Cause: the termination did not wait while the first update needed a worker for its repetition. It then reported the second update, which had no id yet.

Fix: it also waits in that state, until the submitted requests are answered.

Failed attempts: none.

Cost: the termination takes up to one commit latency more.

Test: `InterruptedWaitTest.terminationBesideARepeatedPipelinedUpdateReportsNoUnknownOutcome`.
