# engine.skip_seqno could not pass two failing entries

Status: fixed

Found by: the independent test of operations at 13a8d40.

Symptom: with either seqno configured, the sites exited at the other.

Cause: a restart applies the log again from the last flush, and only the configured entry was skipped.

Fix: once all sites have voted, each records the entry in `SkippedEntries` and skips it from then on, whatever the setting. It keeps sending
those votes.

Rejected: honoring the vote files, because a site can vote and still apply the entry later, if the others never agree.

Cost: a file in the data directory for each skipped entry. Earlier releases ignore it.

Test: `ApplyPipelineTest.keepsSkippingAnEntryAfterTheSettingNamesAnother`.
