# Later DDL changes the old row of a published change

Status: open

Found by the independent test of clients at 93666bfc. 13a8d40 has it too.

Symptom: a transaction deletes a row of a table without a primary key, and then drops a column or adds one with a default; or it renames an enum label
in the row's key. A PostgreSQL subscriber that has not made the same change finds no such row, keeps its own, and reports no error.

Cause: the stream decodes all changes of a transaction with its final definitions.

Fix: none yet. It needs several definitions within a transaction in the stream's format. Use two transactions.

Failed attempts: none was made. A refusal was rejected, because the same transaction works for a subscriber that makes the same change first.

Cost: none.

Test: `ChangeSenderTest.deletedRowHasAColumnThatItsTransactionDropsLater`, which is expected to fail.
