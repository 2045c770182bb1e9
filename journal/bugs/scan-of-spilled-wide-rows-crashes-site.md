# A scan of a transaction's spilled wide rows ended its site

Status: fixed

Found by the independent stress test at e16199f4.

Symptom: `count(*)` over 720 own rows of 4 MB gave OutOfMemoryError.

Cause: the scan and the commit keep a cursor in each spilled file, and each cursor held a whole row.

Fix: a value of over 8 KiB is stored apart from its key, and read only when it is returned.

Failed attempts: none.

Cost: one more read for each such row.

Test: `SpilledWritesTest.scanReadsOneLargeValueAtATime`.
