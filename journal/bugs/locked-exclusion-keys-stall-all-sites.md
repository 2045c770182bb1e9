# A load beside locked exclusion keys stalls every site

Status: fixed

Found by the independent test of the core for 0.5.0. It was a cost of [the locks on exclusion keys](deferrable-key-has-two-holders.md), and no release has it.

Symptom: one session locks 250 new ranges of a track, and another inserts 100,000 ranges that overlap none of them. Each apply thread is busy for about 6 s, the leases end, and unrelated sales get 40003 and 25006.

Cause: for each written entry, the order decoded and compared every locked key that sorts before it, up to 256.

Fix: `ExclusionCandidates` decodes those keys once, and keeps the greatest upper bound up to each. A binary search finds the last candidate, and the search ends where no earlier range can reach the new one.

A second cause remained after that, with sales of 2.0 to 2.9 s and some 40003: the check of each written key loaded the catalog again, and repeated what depends only on its table.
`RowLockCertifier` now loads the catalog once for each commit, and examines each table once. It skips the keys of tables in which no other session holds a lock.
Keys that are not sorted by a range, such as multiranges, still need up to 256 comparisons for each entry, so a commit gets 2,000,000 of them. That count depends only on the order.

Cost: while another session holds a key of the constraint, the apply thread still decodes each written entry once. With three sites on three cores, the longest sale beside a load of 145,000 rows took 0.67 s,
against 0.57 s without the locks. A load that cannot spill, of up to 1,500,000 keys, was not measured. A commit that exceeds the comparisons gets 40001 while the locks last, although it may conflict with none.

Test: `OwnRowLockTest.loadBesideLockedExclusionKeysDoesNotDecodeThemForEachRow`, `commitBesideLockedExclusionKeysLoadsTheCatalogOnce` and `commitComparesABoundedNumberOfLockedExclusionKeys`.
