# A site that was down during the upgrade from 0.1.0 ran under neither release

Status: fixed

Found by the independent test of operations at 13a8d40.

Symptom: it exited at an old replay in its backlog, and 0.1.0 could no longer join.

Cause: `Replayer.decide` always stopped the site at an entry that only 0.1.0 can decide.

Fix: `ApplyPipeline` starts a state transfer if another site has applied that entry. Otherwise the site still stops, because nobody can supply the outcome.

Failed attempts: none.

Cost: that site copies all rows.

Test: `ApplyPipelineTest.copiesRowsPastAnEntryOfAnEarlierReleaseOnlyIfADonorHasAppliedIt`.
