# engine.skip_seqno could discard a commit after a power loss

Status: fixed

Found by: the independent test of the fixes to the core.

Symptom: an acknowledged entry that was slow to apply again could be skipped, if the sites had lost power or crashed within 5 ms of it.
A site that had voted, and then applied the entry without the setting, also kept and repeated its vote.

Cause: the refusal relied on the watermark, which is a lower bound of the published position. It needs an upper bound.

Fix: `AppliedEntryFile` is synced before a run's first publication, and again when the apply thread hangs, fails or stops. In between, a
file in `/dev/shm` has the exact position. Without it, the whole log counts as applied. A site without the setting withdraws its vote, and
deletes it before it publishes the entry.

Cost: if a machine crashes between receiving the entry and recording its failure, the operator must delete `data/applied-entry` there.
A run of 0.2.0 still leaves only its watermark.

Test: `EntrySkipTest`, and `ApplyPipelineTest.refusesToSkipAPublishedEntryThatTheWatermarkLacks`.
