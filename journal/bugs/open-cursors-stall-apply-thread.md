# Open cursors stopped the apply thread for 20 s

Status: fixed

Found by the independent attack on the fixes of the core at dbf2e56a. No release had the bug.

Symptom: Beside 17 sorted cursors, one commit of 70 MB ended the leases of their sites.

Cause: [The heap budget](concurrent-large-transactions-exhaust-heap.md) waited for reservations that it could not evict.

Fix: It ends the sessions of cursors if the heap is far too small, and otherwise stops waiting after 300 ms.

Failed attempts: none.

Cost: Such a session ends with 53200.

Test: `TransactionEvictionTest.endsTheSessionOfACursorThatLeavesNoHeap`.
