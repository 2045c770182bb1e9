# OD001 showed one tenant the row of another

Status: fixed

Found by the independent test of access control at e16199f4.

Symptom: behind a pool with `SET LOCAL ROLE`, two tenants used the id `order-1`. The second got OD001 with the first one's row, and its own booking was not stored.

Cause: an id belongs to the session's user too, and the row under that user's key showed its result to any role. The same held for tenants that a policy takes from
a custom setting, and in a `SECURITY DEFINER` function the check used the owner's key.

Fix: only the key of the session's own role shows a result. From cluster version 6, the row also records whether the commit ran as another role, and a hash of the custom
settings if its role is under a policy. Other settings get OD001 without the result. Another role gets 42501, since OD001 would tell it that its request has committed.

Failed attempts: the independent test of the fixes at c1ab251b set the id before the role, and still got OD001. Deferring the error until the first update then
let a retry read its own sale, and missed a role that a routine sets (the independent test of the late fixes). It is now deferred until the transaction first uses a relation.

Rejected: separate ids for each role. A retry without `SET ROLE` would then commit a second time.

Cost: 10 bytes more in such a row. A retry under a policy gets no result if its custom settings differ,
as with a trace id. Before the finalization, a role under a policy that has custom settings gets no result. Tenants that differ only in a setting still share their ids, and so do those
that reset their role before COMMIT, and [some that read it from a table](late-role-gets-other-tenants-outcome.md).

Test: `RequestOutcomeTest`, from `otherRoleOfAPoolLearnsNeitherTheResultNorThatItsRequestHasCommitted` on.
