# A serial restore overloaded an idle site

Status: fixed

Found by: the independent test of operations at 784a217.

Symptom: after a COPY of 480,000 rows, the next one got 53000, and its table stayed empty.

Cause: that one commit exceeded the bound on unwritten rows, so admission control took the disk to be behind.

Fix: it uses `Store.getBacklogPressure`, which omits one large entry. The chunks of large transactions still wait for that entry.

Cost: admission control ignores the largest unwritten generation above a quarter of the overlay, so it slows small commits later behind a slow
disk.

Test: `RocksStoreTest.oneLargeEntryIsNoBacklog`.
