# An existing index on text::interval still missed rows

Status: fixed

Found by the review of the records of 0.4.0.

Symptom: with an index from an earlier release or a dump, a row that was written under `IntervalStyle = sql_standard` was not found under `postgres`, and had duplicates.

Cause: only [new indexes were refused](interval-cast-counts-as-immutable.md).

Fix: from cluster version 6 on, index keys are computed with the style `postgres`, the finalization rebuilds such an index, and no query reads it.

Failed attempts: none. Sessions of all styles share a plan, so it cannot use the index for some of them.

Cost: those queries scan the table. `ordo_outdated_definitions` lists the index as unused.

Test: `CorrectedIndexTest.indexOnACastToIntervalIgnoresTheStyle`.
