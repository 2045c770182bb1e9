# Mixed releases decided one replay differently

Status: fixed

Found by the independent test of suspected faults at 13a8d40.

Symptom: with the `time` input `10:00 PM America/New_York`, an upgraded site aborted what sites of 0.1.0 committed, and served its own result until the digests stopped it.

Cause: a pattern recognized the inputs whose meaning had changed, and missed this form.

Fix: the two checks of `DateTimeParser` that 0.1.0 lacks deny the replay themselves, below cluster version 3. The site then copies the rows of a site that has applied the entry, or stops.

Failed attempts: none. A wider pattern was rejected: constant folding obeys it at every cluster version, so outcomes of 13a8d40 could change.

Cost: none.

Test: `UpgradeTest.stopsAtAReplayWhoseInputOnlyTheEarlierReleaseAccepts`.
