# A restart erases the evidence of a reverted volume

Status: fixed

Found by the independent test of the fix for reverted volumes.

Symptom: a site that was waiting for all voters resumed without them after one more restart, and acknowledged rows were lost.

Cause: each start compared the disk with `VolatileWatermark` again. The site had stored a peer's later view meanwhile, after which a shorter log is legitimate.

Fix: the file records the proven loss until the site votes again or its disk is suspect.

Failed attempts: none.

Cost: none.

Test: `VolatileWatermarkTest.keepsEvidenceAfterSiteHasSeenLaterView`.
