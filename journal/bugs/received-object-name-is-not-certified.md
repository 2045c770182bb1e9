# A name that was received as a regclass value was not certified

Status: fixed

Found by: the independent test of the transaction core at e16199f4.

Symptom: a block received `tableoid::regclass`, another renamed the partition, and the first then stored the old name and committed.

Cause: the session prints the name after the statement has ended. Before the transaction's first write, it recorded no read for that, and a replay compared only
the oids.

Fix: the output of a reg type is one of the transaction's `NameLookups`, as its input already was.

Test: `ObjectNameResultTest`.
