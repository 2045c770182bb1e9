# A spilled load beside many row locks of its table stalls every site

Status: fixed

Found by the independent test of the core for 0.5.0. 0.4.0 has it too.

Symptom: sessions hold 72,000 row locks or more, and a transaction inserts 400,000 other keys between theirs. The leases end, and the load and unrelated sales get 40003 and 25006.

Cause: for each locked key in the span of the spill, the apply thread read and decoded a whole chunk. It also listed all locked keys again for each table and index.

Fix: it looks the key up in the files that the site has written in the background, which hold the deletions too. The locked keys are sorted once for each commit. No outcome changes.

Rejected: keeping the last decoded chunk. Scattered locks would still make the apply thread decode the whole transaction.

Cost: none. One lookup for each locked key in the span remains, which can read a block. With 180,000 locks and three sites on three cores, the longest sale took 0.94 s.
That many locks scattered over a spill of several GB were not measured.

Test: `SpilledTransactionTest.insertionBesideRowLocksDecodesNoChunkForEachLock`, and `keyShareLockExcludesOnlyTheSpilledDeletionOfItsRow` for the outcomes.
