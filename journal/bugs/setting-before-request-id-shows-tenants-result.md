# OD001 showed a tenant's result if its setting was reset before the id was set

Status: fixed

Found by reading [the fix for shared owners](shared-owner-shows-tenants-result.md).

Symptom: a function set `app.tenant`, read a row under a policy, reset the setting, and then set its request id. Another tenant with the same id got OD001 with that row.

Cause: `TenantUses` recorded custom settings only once the transaction had an id, and only at the start of a statement.

Fix: it records them at each use of an object and each call of `current_setting`, with or without an id.

Cost: a role under a policy gets OD001 without a result if its transaction has used an object, or read a setting, and has changed a custom setting since, also before it set the id.

Test: `RequestOutcomeTest.settingBeforeTheIdWithholdsTheResult`.
