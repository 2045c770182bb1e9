# A replica that is ahead of a forced recovery hangs

Status: fixed

Found by the independent test of streams and replicas at 13a8d40.

Symptom: It stayed in `catching_up` until the new order reached its seqno.

Cause: It compared views only at its next seqno.

Fix: The upstream sends from its own end if that is earlier. An entry of a later view at a seqno that the replica has applied
shows the fork.

Failed attempts: none.

Cost: none.

Test: `SiteFaultTest.replicaThatIsAheadOfRecoveredSiteCopiesItsRows`.
