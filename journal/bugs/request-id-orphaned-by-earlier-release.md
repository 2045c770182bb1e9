# A role that was renamed before the upgrade lost its request ids

Status: fixed

Found by the review of [an earlier fix](request-id-after-role-rename.md).

Symptom: after a rename at 0.2.0, a retry committed twice, and the id resolved as `aborted`.

Cause: that release records no former names.

Fix: `OrphanedRequests` lists the names in the request table that are neither a role's nor a recorded former name. An id that
committed under one resolves as `committed` for an administrator. A role that was changed or created after that commit may be its
owner, so its retry and its resolution get OD003. Nothing stored tells a rename from a drop and a creation. For the same reason, a
name that 0.2.0 has given to another role is not recognized.

Cost: one seek for each user after a change of the catalog. For up to 48 hours after the upgrade, such a role gets OD003 for an id
that a dropped role has used.

Test: `OrphanedRequestsTest`.
