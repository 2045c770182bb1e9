# A load beside locked exclusion keys stalls every site

Status: fixed

Found by the independent test of the core for 0.5.0. It was a cost of [the locks on exclusion keys](deferrable-key-has-two-holders.md), and no release has it.

Symptom: one session locks 250 new ranges of a track, and another inserts 100,000 ranges that overlap none of them. Each apply thread is busy for about 6 s, the leases end, and unrelated sales get 40003 and 25006.

Cause: for each written entry, the order decoded and compared every locked key that sorts before it, up to 256.

Fix: `ExclusionCandidates` decodes those keys once, and keeps the greatest upper bound up to each. A binary search finds the last candidate, and the search ends where no earlier range can reach the new one.

Cost: while another session holds a key of the constraint, the apply thread still decodes each written entry once. With three sites on three busy cores, no sale failed in that case, and the longest took 2.0 to 2.2 s,
against 0.5 s without the locks. A much larger load that has not spilled was not measured.

Test: `OwnRowLockTest.loadBesideLockedExclusionKeysDoesNotDecodeThemForEachRow`.
