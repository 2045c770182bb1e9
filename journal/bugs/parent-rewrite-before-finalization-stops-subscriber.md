# A rewrite of a referenced table stops a subscriber before the upgrade is finalized

Status: fixed by [recorded commits](../decisions/recorded-commits.md). Such a rewrite is refused until the finalization. The rest describes 0.3.0.

Found by: the independent test of the change stream at 13a8d40.

Symptom: a subscriber with the same foreign key refuses the TRUNCATE that stands for the rewrite.

Cause: [the fix](parent-rewrite-stops-subscriber.md) adds records to the stream, whose lengths enter the state digest. Sites of 0.2.0
would diverge, so it starts at cluster version 4.

Fix: none. Finalize the upgrade before such a migration.

Test: `PublishedMigrationTest`.
