# engine.skip_seqno discarded an acknowledged commit

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: after a crash, slow machines reported a large entry as stuck while they applied it again. The manual's steps then skipped its
600,000 rows.

Cause: a site voted for any entry on which it had hung, although an earlier run had applied it.

Fix: each start keeps the watermark's applied position in `AppliedEntryFile`, and a site refuses to vote for an entry up to it.

The watermark alone [was not enough](skip-after-power-loss-discards-commit.md).

Cost: one more file, which each start syncs. An entry that a site has applied once cannot be skipped there, even if it now fails.

Test: `ApplyPipelineTest.refusesToSkipAnEntryThatAnEarlierRunHasApplied`.
