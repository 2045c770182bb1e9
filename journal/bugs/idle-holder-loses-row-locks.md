# A holder that idles or is cut off loses its row locks

Status: open

Found by the review of the known issues at da82c549.

Symptom: a transaction locks a row, and calls a gateway for over 30 s, or its site is cut off. Another transaction gets the row while the first still believes that it holds it.

Cause: the cluster cannot tell a slow or cut-off holder from a dead one, and no wait may last forever.

Fix: none is possible for a cut-off holder. `ordo.row_lock_idle_timeout = 0` keeps the locks of an idle one. The former holder cannot commit, with or without writes, also if the row is free and unchanged by then.

Rejected: no idle timeout by default. A client that hangs would then keep its rows from every site until its connection ends.

Cost: none.

Test: `OpenLockBugsTest.rowOfAnIdleOrCutOffHolderGetsASecondHolder` is expected to fail. `FormerHolderTest` shows that its commit fails.
