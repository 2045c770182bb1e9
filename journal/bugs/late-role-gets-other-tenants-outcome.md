# A tenant whose role is read from a table gets OD001 for another's commit

Status: open

Found by the independent test of the last fixes at e0775f93.

Symptom: two tenants of one login use the same id, and run `SELECT set_config('role', name, true) FROM tenants` after setting it. The second gets OD001, without a result, and its booking is not stored.

Cause: [the error was decided](request-result-shows-hidden-row.md) when the transaction first used a relation. It then runs as its login, like a retry that is about to read its own sale.

Fix: a statement that runs as its login gets the error at its end, before its result, and with the role that it has set by then. From cluster version 6, the id's row also lists the
relations that the commit had used before it set its role, and has not written (`RoleLookups`). They show a retry none of its effects, so an attempt may read them in any number of statements.
A transaction that has reset its role before COMMIT counts as that role's if the role has made all of its writes, [also if a function resets it](function-resets-role-of-request.md).

Still open: one statement reads the role from a table, a later one sets it, and the committed transaction has written that table or has not read it first. The same holds for a transaction that also
writes after it has reset its role, and for tenants that differ only in a setting. At that read, the site cannot tell another tenant from a retry that must not see its own effects.

Failed attempts: deciding at the first update let such a retry answer "sold out". 42501 for both would be true, but would break the retries that the manual tells to expect OD001.
Comparing the rows of the lookup with those of the commit was not built: a lookup that scans the written table still could not be decided.

Cost: 4 bytes in the row for each such relation, up to 32. A retry that runs as its login executes its statement before it gets the error, and so may draw sequence values or wait for locks.
The retry of a transaction that resets its role is now treated like that of one that keeps it: if it first reads the written tables as another role, it gets 42501 or no result.

Test: `RequestOutcomeTest.roleMayFollowALookup` and `roleMayBeResetBeforeTheCommit`. `roleAfterALookupInAWrittenTableGetsAnotherTenantsOutcome` is expected to fail.
