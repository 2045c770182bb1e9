# A failed first statement under a savepoint was not certified

Status: fixed

Found by the independent review of fixes at bfa76281. Release 0.2.0 has it too.

Symptom: After BEGIN and SAVEPOINT, a probe for a table failed with 42P01. The block rolled back to the savepoint and wrote to a fallback table.
A migration created the table and moved the fallback's rows, without the new one. Both committed, which no serial order allows.

Cause: Before the first statement, `Transaction.prepare` read the latest catalog outside the transaction, so the error left no read to certify.

Fix: If that preparation fails after a savepoint, the transaction takes its snapshot and prepares the statement again, as a recorded step.

Failed attempts: none.

Cost: Such a block gets 40001 beside any schema change, as it already did if the failed statement was not its first. The error fixes the snapshot,
as in PostgreSQL.

Test: `ConflictScopeTest.failedFirstStatementDependsOnTheCatalog`.
