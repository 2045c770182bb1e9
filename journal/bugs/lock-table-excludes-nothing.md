# LOCK TABLE let a migration run twice

Status: fixed

Found by the independent test of clients at 71e3321. 13a8d40 has it too.

Symptom: Two migrators each held `LOCK TABLE schema_migrations` on one connection, and migrated on another. Both ran the migration.

Cause: The statement only checked its tables. Certification replaces a lock within a transaction, but not for the work of another connection.

Fix: The four modes that conflict with themselves take a transaction's advisory lock on each table. They all conflict with each other in
PostgreSQL too. NOWAIT gives 55P03.

Failed attempts: none.

Cost: Such a statement takes a commit latency for each table, so about ten transactions a second can lock one table. It needs a majority, and can end
with 55P03, 40P01 or 40001 like any advisory lock. It excludes nothing below cluster version 3. [A later fix](lock-table-excludes-no-write.md) excludes writes.
Two uncommitted tables can have one oid, and so one lock. Their transactions conflict anyway.

Test: `AdvisoryLockTest.tableLockExcludesItsOwnModeAsInPostgres`.
