# The final publication filtered a transaction's earlier changes

Status: fixed

Found by the independent test of the latest changes at 98b4f52. 13a8d40 has it too, except for the wrong refusal.

Symptom: a DELETE between `ALTER PUBLICATION ... DROP TABLE` and `ADD TABLE` in one transaction reached the subscriber, which was meant to keep the rows.
A change was neither sent nor refused if it followed another write of its row or a TRUNCATE, or if its publication was then replaced by a namesake.
An unpublished change between two alterations got 0A000.

Cause: [the first check](altered-publication-drops-earlier-changes.md) compared only the first and the last version of a publication, by its oid,
and classified each write by the snapshot.

Fix: `AlteredPublications` follows the writes in their order. It refuses a change that the publication of its time and the final one filter differently.

Failed attempts: none.

Cost: PostgreSQL accepts those transactions. They must be split. A transaction that alters a publication loads its intermediate catalogs at its commit.

Test: `MigrationScenarioTest`, with the cases `refusesAChangeThatTheFinalPublicationFiltersDifferently`, `commitsAnUnpublishedChangeBesideAnAlteredPublication`
of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md), the stream must equal PostgreSQL's.
