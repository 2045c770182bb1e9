# The result of a failed or rolled-back build is not certified

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: a transaction tries `ADD CHECK` under a savepoint, rolls it back and stores the verdict. Another one reverses that verdict, and sees no report. The first then reads that change, and commits. No serial order gives that.

Cause: a build judges the latest rows. Its inputs entered the read set only at COMMIT, for the snapshot of that time, and a transaction without a write was never checked.

Fix: at COMMIT, the site computes such a build for the final snapshot, also for a transaction that has only read (`BuildVerdict`). Another error, success or row count gives 40001.

Rejected: comparing the inputs with the snapshot. A row can be inserted and deleted again meanwhile, and a reader would fail for changes that keep the result.

Cost: a transaction that commits after such a build computes it once more at its site.

Test: `UndoneBuildTest`.
