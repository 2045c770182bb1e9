# `FOR UPDATE` does not exclude on a table with an escrow column

Status: open

Found by the review of the known issues at da82c549.

Symptom: two transactions lock the same row with `FOR UPDATE`, and both get it. If both then change another column of it, one gets 40001 after its side effects.

Cause: a locking clause on such a table takes a shared lock, so that an ORM's checkout of lock, add and save [commits at the full rate](../../docs/guides/hot-rows.md#escrow-columns).

Fix: none. The statement does not tell whether the client will only change the counter, or needs exclusion. `SKIP LOCKED` and an advisory lock do exclude.

Rejected: an exclusive lock. Those checkouts would commit about ten times a second for each row, which is what the column is declared to avoid.

Cost: none.

Test: `OpenLockBugsTest.rowWithAnEscrowColumnHasTwoHolders`, which is expected to fail.
