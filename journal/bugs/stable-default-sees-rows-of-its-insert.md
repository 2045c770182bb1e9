# A STABLE default saw the rows of its own INSERT or COPY

Status: fixed from cluster version 6; for COPY at once

Found by the independent test of SQL at e16199f4.

Symptom: three rows of one statement got the batch numbers 1, 2 and 3.

Cause: `InsertCompiler` decided whether the statement may read its target before it compiled the defaults. COPY had no snapshot.

Fix: such an INSERT computes all rows first. COPY evaluates its defaults, checks and trigger conditions on a `CopySnapshot`.

Rejected: a snapshot for the whole COPY in all cases. It takes about 100 bytes for each key, which would refuse large restores whose function never
reads the target.

Cost: COPY keeps the snapshot only if a function reads the target within the first 16 MiB of keys, about 180,000. A first read after that gets 54000.

Test: `statement_snapshots.sql` in `ScriptedComparisonTest`, and `CopySnapshotTest`.
