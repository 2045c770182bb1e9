# Transactions wait for each other's memory

Status: open

Found by a review of the known issues at da82c549.

Symptom: several sessions that wrote wide rows at the limit of a small heap got 53200 only after over 30 s.

Cause: a transaction that grows beside pinned rows waits for the heap for up to 20 s each time, even if all other holders wait too. The test shows that cycle. In two runs of four and six such sessions on one site, the longest statement took 15 s.

Fix: none. Set `statement_timeout`, which ends the wait.

Failed attempts: none was built. The store does not know whose snapshot pins its rows, so an early refusal would also fail transactions that wait for a reader which is about to end. A limit on the sum of the waits would fail long loads, which wait for each flush.

Cost: none.

Test: `MemoryWaitTest` is expected to fail.
