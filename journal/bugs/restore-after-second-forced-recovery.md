# A restore followed the history that a second forced recovery had abandoned

Status: fixed

Found by the independent test of operations at 98b4f52. 13a8d40 has it too.

Symptom: `recover-majority` was run at a lagging site, and then at a site with 400 more commits. A restore from their shared archive reported a verified
state with the first site's abandoned history.

Cause: `ArchiveHistory` took the generations for one chain, but both forced views had the same number.

Fix: a restore refuses to pass the seqno at which two forced views of one generation part. It ignores a generation that a later forced view has bypassed.

Failed attempts: none.

Cost: the operator must name the sites' subdirectories to restore across such a fork.

Tests: `ArchiveTest.refusesTwoForcedViewsOfOneGeneration` and `ignoresAGenerationThatALaterForcedViewHasBypassed`.
