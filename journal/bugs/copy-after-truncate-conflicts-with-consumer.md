# A large COPY after TRUNCATE conflicted with a connected consumer

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: each attempt got 40001 if the publication omitted truncations.

Cause: the load certified its read of the slots, which each renewal of a consumer's lease changes.

Fix: it uses the test of recorded commits, which certifies only the absence of slots.

Failed attempts: none.

Cost: none.

Test: `LargeCopyTest.loadAfterTruncateSurvivesAChangeOfASlot`.
