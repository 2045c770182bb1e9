# A rollback without a witness loses a commit

Status: open; fixed where a volume is reverted without a boot

Found by the independent test of the project's records at 13a8d40.

Symptom: a machine is reverted to an image, and every holder of its later commits stays away beyond the wait for absent
voters. A majority then resumes without those commits. A former only voter does so alone, after as little as 2 s.

Cause: the connected sites have no trace of the later commits.

Fix: two records outside the data directory expose its rollback, and the site then waits for all voters. `LastRunFile` shows a later run. `VolatileWatermark` shows any
later write since the machine's boot. A returning holder keeps and reports its commits.

Why the rest is impossible: in one run, site 2 loses power at some instant, and site 1 is destroyed. Sites 2 and 3 must resume, or one lost machine would stop the cluster. In another,
an image of site 2's machine is taken at that instant, sites 1 and 2 commit while site 3 is cut off, and site 2 boots from the image while site 1 is silent. The disks, memory
and messages of sites 2 and 3 are equal in both runs, so they resume in both. Only a counter that no image includes, such as a TPM's, could tell them apart, and it would have to advance with each commit.

Failed attempts: none.

Cost: a site whose volume was reverted does not help a bare majority before all voters are connected.

Test: `VolatileWatermarkTest.siteOnRevertedVolumeWaitsForAbsentHolder`. Two tests of `UndetectableFaultTest` are expected to fail.
