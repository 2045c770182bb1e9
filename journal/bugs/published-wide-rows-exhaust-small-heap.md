# Updates of wide published rows ended a site with a small heap

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: with a slot and a heap of 200 MB, three sessions that updated rows of 600 to 900 KB ended the site with `OutOfMemoryError`. So did one transaction with 46 updates of 400 KB.

Cause: at that heap, each such array takes a page of 2 MiB. The estimates had that padding for rows and chunks. Heap dumps showed three copies without it: the stream's records while a
commit is staged, the same records once it is applied, and the values of the running statement.

Fix: each of them counts its padding. A transaction whose records do not fit gets 54000 at its origin.

Failed attempts: the staged records alone fixed the three sessions, but not the single transaction. The padding of the rows that a transaction reads did not help six sessions.

Cost: on a heap below 1 GB, such transactions get 54000 or 53200 earlier. Six sessions at that limit committed only 1 to 5 times in 15 s, and some waited for memory for over 30 s.

Test: `HeapLimitTest.countsThePagesOfLargeStreamRecords` covers the limit. The other two estimates depend on the process's own heap, and were checked only on a running site.
