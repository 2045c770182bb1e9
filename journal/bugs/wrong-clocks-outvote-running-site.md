# Two wrong clocks of five moved a restore while two sites were down

Status: fixed

Found by a review of the store and its copies at da82c549.

Symptom: the clocks of two sites were 5 s slow, and two others were down. `restore --to-time` included 5 s of later commits, without a warning. Fast clocks omitted earlier ones.

Cause: the search followed the majority of the running sites, which can be a minority of all. With all five running, it was right.

Fix: a lead is deducted, and a disagreement is settled, only by a majority of all sites. Otherwise the command refuses, and names the seqno of each group of clocks.

Failed attempts: none.

Cost: with one wrong clock among three running sites of five, the command refuses too, since the archive looks the same. It then needs `--to-seqno`.

Test: `PointInTimeRecoveryTest.refusesTimeOnWhichNoMajorityOfAllSitesAgrees`.
