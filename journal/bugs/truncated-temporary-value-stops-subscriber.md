# A subscriber truncated a temporary value to a duplicate

Status: fixed

Found by the independent test of the fixes for operations at 93666bfc. 60d22a5a introduced it for arrays.

Symptom: a swap in a unique `"char"[]` column stopped a PostgreSQL subscriber with 23505.

Cause: the temporary value had an element of two characters. `"char"` and `name` have no type modifier, so it seemed to fit, but their input truncates it.

Fix: `RowConstraints` rejects a text that the type's input would change.

Failed attempts: none.

Cost: none known.

Test: `MigrationScenarioTest`, with the case `swapDerivesATemporaryValue` of its `migrations.sql`. Since [recorded commits](../decisions/recorded-commits.md),
the stream must equal PostgreSQL's.
