# A long link made a point-in-time restore end late

Status: fixed

Found by the independent test of operations at 98b4f529. It was a regression of the fix for fast clocks, and no release has it.

Symptom: with right clocks and one-way delays of 250 ms, `restore --to-time` included transactions that began up to 0.4 s after its target.

Cause: the leases of distant sites are older than the sequencer's entries that precede them. Beyond a fixed 150 ms, `TimeSearch` took that for
a fast clock.

Fix: a lease is compared only with the entries that were stable when it got its seqno. That round trip grows with the links' delays.

Failed attempts: none.

Cost: the archive must extend one round trip further past the target. A clock must lead by that much more to be recognized: on links of 80 ms,
a lead of 0.55 s omitted commits that were acknowledged up to 342 ms before the target, within the documented 0.4 s.

Test: `TimeSearchTest.longLinksAdmitNoLaterEntry`.
