# A migration that rewrote and indexed a small table never committed beside a writer

Status: fixed

Found by: the independent stress test at e16199f4.

Symptom: the manual's example got 40001 in each attempt on 500 rows, and committed on 1,500.

Cause: a rewrite is a build at any size, but an index or a check only above 1,000 rows. The transaction's own scan for those leaves the read set only if the
table keeps its storage.

Fix: after a rewrite, indexes and checks are builds at any size. A rewrite has a further build check the members that the transaction has scanned for, and then
drops those scans, unless the transaction has since written rows or read a new index.

Test: `SmallTableMigrationTest`.
