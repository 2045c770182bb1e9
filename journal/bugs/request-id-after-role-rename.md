# Renaming or dropping a role orphaned its request ids

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** A retry after `ALTER ROLE RENAME` committed twice, and committed ids resolved as `aborted`.

**Cause.** Request ids are stored under role names.

**Fix.** The transaction that renames or drops a role stores its former name (`FormerRoleNames`). Retries and resolutions also
look under it, for outcomes up to that seqno. An administrator covers dropped roles. These are ordinary writes, so they need no
cluster version. A resolution is repeated if roles change while it is in flight.

**Failed attempts.** None.

**Cost.** One small row for each rename or drop, and one more lookup for each transaction with an id. Changes made at an earlier
release are [not recorded](request-id-orphaned-by-earlier-release.md).

**Test.** `RequestIdRoleChangeTest`.
