# A site with a smaller heap crashed at every start

Status: fixed

Found by: the independent test of suspected bugs at 13a8d40.

Symptom: OutOfMemoryError at a transaction that had committed while the site was down.

Cause: the limit on transactions follows the heap that a site last declared.

Fix: while a process has less heap than every site has declared, `HeapShortageDetector` measures each entry first. At one that needs over
half of its heap, it starts a state transfer.

Cost: if no other site has applied the entry, the site waits until it is restarted with the heap that its log names.

Test: `HeapLimitTest.findsAnEntryThatWasAdmittedForALargerHeap` covers the detection, and `SiteFaultTest.copiesRowsPastEntryThatExceedsItsHeap` the transfer.
