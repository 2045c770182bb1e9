# A COPY's notices had no limit

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: a trigger's notices filled the output buffer until the session ended with 53200.

Cause: their count started again for each 256 KiB of input.

Fix: `ContinuedStatement` keeps the count for the whole COPY.

Cost: none.

Test: `LargeCopyTest.noticesOfAllBatchesShareOneLimit`.
