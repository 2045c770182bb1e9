# Loading a table and attaching it to a published parent gets 54000

Status: open

Found by the independent test of clients. Release 0.4.0 has it.

Symptom: while a slot exists, a transaction that loads more than its spill threshold into a table, and then publishes that table, gets 54000. Nothing commits.

Cause: `TransactionSpill` refuses each spilled table that is published now, although the stream needs no row that was written before that.

Fix: none was tried. Later writes of the table would have to stay in the commit while its earlier ones are spilled. Commit the load first.

Test: `SpilledStreamTest.Import.loadedTableIsAttachedToAPublishedParent`, which is expected to fail.
