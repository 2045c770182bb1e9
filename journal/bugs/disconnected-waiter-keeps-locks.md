# A client that disconnected during a lock wait kept its other locks

Status: fixed

Found by the independent test of clients and connectors at e16199f4.

Symptom: with `ordo.row_locks = wait`, the rows of a killed client stayed locked for 30 s.

Cause: the end of a connection canceled only a statement that ran on a worker, and not a suspended one.

Fix: it cancels both. A submitted commit is not affected.

Failed attempts: none.

Cost: none.

Test: `InterruptedWaitTest.disconnectDuringAWaitReleasesTheOtherLocks`.
