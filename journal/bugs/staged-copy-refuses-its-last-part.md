# A staged COPY refused its own last part

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: on an idle cluster, a large load failed with 53000.

Cause: its first part raised the store's write pressure, and a small last part is subject to admission control.

Fix: a later part that gets 53000 is repeated every 100 ms, up to 600 times.

Cost: none.

Test: `LargeCopyTest.lastPartIsRepeatedAfterAnOverloadRefusal`.
