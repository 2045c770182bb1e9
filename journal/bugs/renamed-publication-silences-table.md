# A rename of a publication silenced a table

Status: fixed

Found by the independent test of the change stream at e16199f4.

Symptom: a publication was renamed beside a transaction with `setval`, TRUNCATE or DDL. The stream lacked that commit and all later changes of its
table, or lacked its stop.

Cause: the commit has the names of its snapshot. The sender compared them with those in the stored definition, which the rename had replaced, found no
membership, and cached that result.

Fix: the sender matches a stored definition with the names of the preceding commit, which also serves the unconfirmed commits of 0.4.0. A stop now
follows a record of the names that it uses.

Failed attempts: none. A conflict with the rename was rejected, because it aborts transactions and leaves the retained commits wrong.

Cost: none.

Test: `PublicationChangeTest.commitBesideARenameOfThePublicationIsSent`.
