# A clean shutdown stalled a pipelining client

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: with 100 statements in flight, each waited for 8 to 10 s, and the connection then closed without 57P01.

Cause: a draining session stopped overlapping its commits, but ended only once its input buffer was empty.

Fix: it ends before any request that finds it idle, once its submitted commits are answered.

Failed attempts: none.

Cost: none.

Test: `InterruptionTest.drainEndsASessionBetweenPipelinedRequests`.
