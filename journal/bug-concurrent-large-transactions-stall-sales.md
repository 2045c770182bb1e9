# Transactions of 240 MB end the leases

Status: open

Found by the independent review of the records at 13a8d40.

**Symptom.** No site commits for 4 to 10 s, and other clients get 40003 and 25006. Measured with budgets of 2 GB on an overloaded
machine.

**Cause.** A transaction of over an eighth of the heap is not staged, so its commit reads and applies all chunks in one step.

**Fix.** None yet. It needs staging on disk.

**Failed attempts.** Origins kept 2 s between such commits. The script still failed, because a single one stalled all sites for 6
s on that machine, so this was not kept.

**Cost.** None.

**Test.** `OpenCommitBugsTest`, as an expected failure. It reaches the unstaged path through a restart.
