# A replica halted at each start after two recoveries with the same view number

Status: fixed

Found by: a review of the forced views at 71e3321, and reproduced on four processes.

Symptom: `recover-majority` ran at site 3, and a replica followed it. Site 3 was then lost too, and the operator ran the command at the removed
site 2, against its warning. The replica exited with "duplicate or gap in payloads" at each start.

Cause: both recoveries take the first view of the next generation, and the replica's `Follower` recognized another history only by view numbers.

Fix: it keeps an `OrderState`, and also checks each payload's incarnation and counter. The replica then keeps its rows in `data/discarded`, and copies a checkpoint.

Failed attempts: none.

Cost: none known. A replica [behind a trimmed log](replica-misses-second-recovery.md) and one [ahead of the survivor](replica-ahead-of-second-recovery-stalls.md) were fixed later.

Test: `SiteFaultTest.replicaKeepsItsRowsIfTwoRecoveriesHaveTheSameView`.
