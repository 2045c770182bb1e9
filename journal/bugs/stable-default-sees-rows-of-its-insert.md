# A STABLE default saw the rows of its own INSERT or COPY

Status: fixed from cluster version 6; for COPY at once

Found by the independent test of SQL at e16199f4.

Symptom: three rows of one statement got the batch numbers 1, 2 and 3.

Cause: `InsertCompiler` decided whether the statement may read its target before it compiled the defaults. COPY had no snapshot.

Fix: such an INSERT computes all rows first. COPY evaluates its defaults, checks and trigger conditions on a snapshot if `StableConditions`
finds that they could see its writes.

Failed attempt: dropping the snapshot of a COPY whose first 16 MiB of keys had not needed it. A first read in a late row was then refused.

Cost: [the snapshot cannot spill](statement-snapshot-cannot-spill.md).

Test: `statement_snapshots.sql` in `ScriptedComparisonTest`, and `CopySnapshotTest`.
