# A rollback without a witness loses a commit

Status: open

Found by the independent test of the project's records at 13a8d40.

Symptom: A machine is reverted to an image, and every holder of its later commits stays away beyond the wait for absent
voters. A majority then resumes without those commits. A former only voter does so alone, after as little as 2 s.

Cause: The connected sites' disks and messages equal those after a crash at the time of the image.

Fix: none is complete. After that crash a majority must resume, so it resumes here too. Waiting for all voters would close
the gap, and would let one lost machine stop the cluster. `LastRunFile` adds evidence where only the data directory is
reverted. A returning holder keeps and reports its commits.

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest`, which is expected to fail.
