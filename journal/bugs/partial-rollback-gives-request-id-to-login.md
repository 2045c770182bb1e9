# After a partial rollback, a request id belongs to the login, and another tenant gets its result

Status: fixed

Found by the independent test of the last fixes at 9b2b03a5. Release 0.4.0 has it.

Symptom: a tenant writes. An exception block writes again, resets the role, reads a table and is rolled back. Another tenant with the same id gets OD001 with the first one's result.

Cause: `RoleLookups` records the writer's count of writes at the change of the role, and corrects it only for a rollback of all writes.

Fix: each execution keeps its first two writers with their counts of writes, and each rollback shortens them. [The result no longer depends on that alone](shared-owner-shows-tenants-result.md).

Cost: none.

Test: `RequestOutcomeTest.partialRollbackKeepsTheIdWithItsWriter`.
