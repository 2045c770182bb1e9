# A slow disk put the apply thread into an endless loop of fsyncs

Status: fixed

Found by the independent test of the order at e16199f4.

Symptom: after a takeover or a restart, a site with fsyncs of over 0.5 s applied one entry in 5 to 6 s, and refused all updates.

Cause: the stall monitor took the site's own file writes after an entry for a hang of that entry, and sealed `applied-entry`. The next entry unsealed
it, which took as long again.

Fix: an entry counts as stalled only until the engine has applied it.

Failed attempts: none.

Cost: none.

Test: `ApplyPipelineTest.takesSlowWritesAfterAnEntryForNoStall`.
