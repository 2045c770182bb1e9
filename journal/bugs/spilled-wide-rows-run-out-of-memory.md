# Spilled wide rows got 53200

Status: fixed

Found by the independent stress test at e16199f4.

Symptom: on a small heap, a transaction with rows of 2.4 MB failed after 384 MB.

Cause: the heap padding of its writes was counted again after a rollback, but not after a spill.

Fix: it is counted again after each spill.

Failed attempts: none.

Cost: none.

Test: `SpilledFootprintTest`.
