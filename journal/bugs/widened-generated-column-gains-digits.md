# A widened generated column gained digits

Status: fixed

Found by the independent test of clients at 784a217.

Symptom: after `ALTER TYPE` from `numeric(10,3)` to `numeric`, an update of another column changed 3.333 to 3.3333333333333333. A rewrite
of the table did so at once.

Cause: every write computed all generated columns. PostgreSQL converts the stored values, and computes one only if an input is assigned.

Fix: a rewrite keeps the values. `ALTER TYPE` sets `Column.hasConvertedValues`, and updates then follow PostgreSQL. Other columns are still
computed by every update, which `SET EXPRESSION ... NOT VALID` promises.

Cost: a catalog property. A type change before the upgrade is finalized cannot set it. A rewrite no longer fills a column that is NOT VALID.
A backup keeps the property. `pg_dump` restores the converted values under a NOT VALID expression, so each row's next update computes what PostgreSQL's restore computes at once.

Test: `GeneratedColumnMigrationTest`.
