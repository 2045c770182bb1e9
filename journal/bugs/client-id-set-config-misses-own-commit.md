# `set_config('ordo.client_id', ...)` in a block lost read-your-writes

Status: fixed

Found by the independent test of clients at 13a8d40.

Symptom: the block's reads missed the client's last commit at another site.

Cause: the statement that calls `set_config` took the snapshot under the old identity, and later statements skip the attachment.

Fix: after a change of identity, the next statement attaches the new one and advances the snapshot. If earlier reads prevent that,
it gets 25001. [A change of `application_name`](application-name-change-misses-own-commit.md) is handled apart. The commit waits for the
sites of its first and its last identity.

Cost: a transaction that sets `ordo.client_id` after it has read rows can get 25001.

Test: `IdentityChangeTest`.
