# An attempt that had begun sold after its retry had answered "sold out"

Status: fixed

Found by the independent test of recorded bugs at e16199f4.

Symptom: an attempt had set its request id. A retry at another site ended without a write, a refund freed a seat, and the first attempt sold it.

Cause: the attempt counted as begun at the first check of its id, which came with its first writing statement. By then its snapshot was beyond the retry's fence.

Fix: it begins at the seqno that its site had applied at BEGIN, at its first statement, or when the id was set, whichever is first.

Failed attempts: the start of the engine's transaction alone missed a pipeline whose first request is the `SET`.

Cost: a retry that begins at a site which has not yet applied the fence of the preceding attempt gets 40001 once.

Test: `RequestOutcomeTest.attemptThatHasBegunCannotWriteAfterARetryWithoutAWrite` and `pipelinedAttemptBeginsWithItsId`.
