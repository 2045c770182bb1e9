# A lock on all rows of a table refused a spilled INSERT

Status: fixed

Found by the independent test of locks at e16199f4.

Symptom: an INSERT of 60 MB of new keys got 40001 while another session held over 20,000 rows of the table.

Cause: the sites cannot examine each spilled write at the commit, so any lock on the table was a conflict.

Fix: from cluster version 6, the origin lists the tables that get only new keys, and those meet only `LOCK TABLE`. If the new keys lie between stored ones, it checks them only
if its site knows such a lock when the upload begins. A later lock gives 40001 once, and the retry passes.

Failed attempts: none.

Cost: in that case, the origin reads the spilled writes once more.

Test: `SpilledTransactionTest.lockOnAllRowsPermitsOnlyASpilledInsertion`.
