# A disk that reports an fsync which it has not done can lose a commit

Status: open

Found by a review of the known issues at da82c549.

Symptom: two sites of three acknowledge a commit. One loses it at a power loss, and the other stays down beyond the wait for absent voters. The order continues without it.

Cause: the log ends cleanly at an earlier record, and the boot has erased the watermark in memory.

Why no fix is possible: the disks and messages are those of a power loss just before the write, after which the two sites must resume. [A reverted disk](rollback-without-witness-loses-commit.md) has the same proof. Disable volatile write caches.

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest.keepsCommitsThatADiskHasFalselyReportedAsSynced` is expected to fail.
