# The stream omits the changes of a table that their transaction drops

Status: open

Found by the independent test of the latest changes at 98b4f52. 13a8d40 has it too.

Symptom: after `INSERT INTO t ...; DROP TABLE t` in one transaction, a subscriber that keeps the table lacks the row. PostgreSQL sends it.

Cause: the capture knows only the tables of the transaction's final catalog.

Fix: none yet. Use two transactions.

Failed attempts: none was made. A refusal would break migrations that empty a table before they drop it, and sending the changes
would stop a subscriber that has already dropped it.

Cost: none.

Test: `ChangeSenderTest.sendsTheChangesOfATableThatItsTransactionDrops`, which is expected to fail.
