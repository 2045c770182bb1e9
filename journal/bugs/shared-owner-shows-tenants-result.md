# OD001 showed a tenant's result if the id belonged to the login or a shared role

Status: fixed

Found by reading [the fix for a partial rollback](partial-rollback-gives-request-id-to-login.md). Release 0.4.0 has it.

Symptom: a function read or wrote as its tenant, and then wrote as the login or a shared role. Another tenant with the same id got OD001 with the first one's result. So did a tenant whose setting the function had reset.

Cause: the result was stored for the owner of the id and the settings of the commit, whichever had contributed to it.

Fix: `TenantUses` records each role with which the transaction uses an object, also in an undone exception block and before the id is set, and [the custom settings](setting-before-request-id-shows-tenants-result.md). The commit has no result
if one of the roles is neither the user nor the owner of the id, or if the owner is under a policy and one of the settings has changed since.

Cost: the retry of such a transaction gets OD001 without a result. That includes a pool that looks up its tenant under a role of its own, and a function whose exception handler has undone all that it did as a tenant: variables and `SQLERRM` survive that.

Test: `RequestOutcomeTest.resultOfATenantIsNotStoredForASharedOwner` and `roleBeforeTheIdWithholdsTheResultOfTheUser`.
