# A row that had moved to another key had two holders

Status: fixed

Found by the independent test of locks at e16199f4. A test of transactions confirmed the case of a rewrite.

Symptom: one session held a row. Another changed its partition or its primary key, and then received it from `FOR UPDATE`. A rewrite of the table did the same.

Cause: the new key counted as an insertion, and nothing locked the old one.

Fix: a locking clause that meets an own row also reserves the committed rows that the transaction has deleted from that partition tree, or the table that a rewrite has replaced.
The commit needs those anyway, and no write has to be traced to its previous key.

Failed attempts: none.

Cost: such a statement takes a commit latency, and can get 40001 for another deleted row, which the commit would otherwise get.

Test: `OwnRowLockTest.movedRowHasOneHolder`.
