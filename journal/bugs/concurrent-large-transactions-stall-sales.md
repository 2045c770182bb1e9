# Transactions of 240 MB ended the leases

Status: fixed

Found by: the independent review of the records at 13a8d40.

Symptom: with budgets of 2 GB, no site committed for up to 14 s, and other clients got 40003 and 25006.

Cause: after such a commit, the apply thread waited for 3 to 4 s until the store had written it. The commit also read all chunks three
times: to count, to apply and to delete them.

Fix: the apply thread continues beside one large unwritten entry, and waits only before it applies another. `ChunkTable` counts chunks as
they arrive. [The commit itself](unstaged-large-commit-delays-others.md) is still one step.

Failed attempt: origins kept 2 s between such commits, but a single one already stalled all sites.

Cost: the heap can hold the usual unwritten rows beside those of the large entry.

Test: `RocksStoreTest.oneLargeEntryIsNoBacklog`.
