# A staged COPY stayed committed although its transaction failed

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: a client sent Execute and Sync, a large COPY, and a failing statement before the next Sync. The rows stayed.

Cause: the first Sync, which the protocol ignores during COPY, made the load commit at the end of its data.

Fix: in the extended protocol, an atomic load always becomes visible with its transaction's commit.

Failed attempts: none.

Cost: none.

Test: `LargeCopyTest.syncBeforeTheDataDoesNotEndTheTransaction`.
