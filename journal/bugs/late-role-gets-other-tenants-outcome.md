# A tenant whose role is read from a table gets OD001 for another's commit

Status: open

Found by the independent test of the last fixes at e0775f93.

Symptom: two tenants of one login use the same id, and run `SELECT set_config('role', name, true) FROM tenants` after setting it. The second gets OD001, without a result, and its booking is not stored.

Cause: [the error is decided](request-result-shows-hidden-row.md) when the transaction first uses a relation. It then runs as its login, like a retry that is about to read its own sale.

Failed attempts: deciding at the first update let such a retry answer "sold out". 42501 for both would be true, but would break the retries that the manual tells to expect OD001.

Test: `RequestOutcomeTest.roleThatIsReadFromATableGetsAnotherTenantsOutcome` is expected to fail.
