# A rewrite duplicated a subscriber's rows

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: with a publication that omits `truncate`, a type change sent every row again as an insertion.

Cause: the stream could not tell a rewrite from a TRUNCATE with insertions, and filtered only the TRUNCATE.

Fix: from cluster version 4, `PublishedWrites` marks a rewritten table at the origin, and the stream stores a `Rewrite` record. Such a
consumer gets updates if the primary keys are unchanged, and otherwise nothing, as in PostgreSQL.

Rejected: always sending the TRUNCATE, which would empty a subscriber that keeps deleted rows on purpose.

Cost: beside a slot and such a publication, 0A000 for a rewrite that cannot be sent as updates in a transaction that also changes the
table's rows, and for any rewrite below version 4. The commit of a published rewrite scans the old keys again.

Test: `MigrationScenarioTest`, with the case `rewriteRepeatsNoRowWithoutATruncation` of its `migrations.sql`. Since [recorded
commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
